// A file lock is free between its holder's failure and the restore, so the result is unverified if
// another rank takes a conflicting lock of that file about then, or later. These functions enter
// both uses in the node's PathUseTable. They do not allocate, and are thread-safe. They wait while
// the node has no room for a use.
#pragma once

#include <atomic>

#include "common/path_use_table.h"
#include "restart/log/call.h"

namespace tidemark {

// Whether any thread has ever called fcntl() for a lock. The table of held locks lacks those of
// other threads, and of calls without a log.
inline constinit std::atomic<bool> has_taken_record_lock = false;

// Nothing is recorded while `table` is null.
void set_lock_use_table(PathUseTable* table, Rank rank);
// Follows a successful call with Effect::lock.
void record_lock_call(const Call& call);
// Whether `call` is F_GETLK or F_OFD_GETLK.
bool is_lock_query(const Call& call);
// A lock that the query finds free counts as taken, because its holder may be restarting.
long execute_lock_query(const Call& call);
void record_held_lock(int descriptor, bool is_exclusive);
// A subprocess may take any lock.
void record_subprocess_locks();
void record_restored_lock(int descriptor, bool is_exclusive);

}  // namespace tidemark
