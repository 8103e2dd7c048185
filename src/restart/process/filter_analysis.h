// A restore installs the program's own seccomp filters before the library starts again.
#pragma once

#include <linux/filter.h>

#include <optional>
#include <span>

namespace tidemark {

// Returns a system call of that start which the valid filter `code` may deny, for some arguments.
std::optional<int> find_denied_restart_call(std::span<const sock_filter> code);

}  // namespace tidemark
