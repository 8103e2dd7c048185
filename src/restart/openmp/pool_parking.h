// Stops the spinning of idle OpenMP threads during a commit, whose diffs and replication need their
// cores. A shorter spin time would also slow the many regions between two commits.
#pragma once

namespace tidemark {

// The thread with the kernel's `thread_id` sleeps in a signal handler, until the next call of
// release_parked_threads() or for a bounded time. Both functions are thread-safe.
void park_thread(int thread_id);
void release_parked_threads();

}  // namespace tidemark
