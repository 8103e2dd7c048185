// Detects whether the application's other threads have run, and whether they are blocked. A thread
// is *idle* in a futex wait without a timeout, which only another thread or a signal ends.
#pragma once

namespace tidemark {

// Precedes the suspension for a checkpoint.
void inspect_threads_before_checkpoint();
// Follows the release of the threads, also in a restored process.
void start_thread_checks();
// Precedes the creation of a thread. Thread-safe.
void note_thread_start();
// Returns whether another application thread has run or been woken since all were last seen idle.
// No page that it has written can then be rebuilt.
bool detect_thread_activity();

}  // namespace tidemark
