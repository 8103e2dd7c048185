// Robust and priority-inheritance mutexes store their owner's identifier, which the kernel reads. A
// restored thread keeps its first identifier, so a restored process does the kernel's part itself.
#pragma once

#include <linux/futex.h>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// The last one is FUTEX_LOCK_PI2, which is newer than the oldest supported kernel headers.
constexpr int kPriorityInheritanceCommands[] = {FUTEX_LOCK_PI, FUTEX_UNLOCK_PI, FUTEX_TRYLOCK_PI,
                                                13};

// Whether `operation` locks or unlocks a futex with priority inheritance.
bool is_priority_inheritance_operation(long operation);
// Implements it with ordinary waits, for the thread with the original `thread_id`.
long emulate_priority_inheritance(const SystemCallArguments& arguments, int thread_id);

// Precedes the exit of the calling thread, and marks its robust mutexes with FUTEX_OWNER_DIED.
void abandon_robust_mutexes(int thread_id);

}  // namespace tidemark
