// Libraries select their instructions at start-up, so an image runs only on a compatible processor.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tidemark {

// Words such as "vendor=GenuineIntel xcr0=0x7 xsave_size=832 sse3 avx".
std::string describe_processor();

// Names what `available` lacks of `required`. Both are results of describe_processor().
std::optional<std::string> find_processor_difference(std::string_view required,
                                                     std::string_view available);

}  // namespace tidemark
