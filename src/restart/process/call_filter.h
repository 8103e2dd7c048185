// The seccomp filter that turns the application's system calls into SIGSYS.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tidemark {

// The `si_errno` of the filter's signals.
constexpr int kTrapTag = 0x7d3;

// Returns why the filter would be fatal to this process or its children. Otherwise it notes the
// code that the filter will match.
std::optional<std::string> prepare_filter(bool is_strict);
// Call before the calling thread starts a process. The programs that the process executes get their
// libraries at other addresses than the filter matches.
void separate_child_address_layout();
// In a child, before an execve() that may lead to the program at `path`. If that needs the default
// layout, it gets that without randomization, whose libraries are above all randomized ones.
void adapt_child_address_layout(std::string_view path);
// Applies the filter to all threads. Returns the reason of a failure.
std::optional<std::string> apply_filter();

}  // namespace tidemark
