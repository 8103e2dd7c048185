// Record locks belong to a descriptor table, and closing any descriptor of a file in that table
// releases them. A helper process with its own table can open and close a file that has such locks.
#pragma once

#include <functional>

namespace tidemark {

// Runs `function` in a process that has a copy of the descriptor table, and shares the memory and
// the caller's stack. It may make only raw system calls, and returns 0 or a negated error number,
// as this function does.
long run_with_copied_descriptors(const std::function<long()>& function);

}  // namespace tidemark
