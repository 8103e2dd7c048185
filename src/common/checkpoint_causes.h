#pragma once

#include <string_view>

namespace tidemark {

// Begins the cause of a commit checkpoint after OpenMP regions whose results can depend on timing.
// The node warns of it.
inline constexpr std::string_view kUnorderedThreadsPrefix =
    "its OpenMP threads have no fixed order: ";

}  // namespace tidemark
