// Detects whether the application's other threads have run, and whether they are blocked. A thread
// is *idle* in a futex wait without a timeout, which only another thread or a signal ends, and
// inside a MonitoredWait.
#pragma once

namespace tidemark {

// Covers a wait that can end by itself, on another application thread than the initial one; see
// wakeup_deferral.h. Cancellation unwinds it.
class MonitoredWait {
 public:
  MonitoredWait();
  MonitoredWait(const MonitoredWait&) = delete;
  MonitoredWait& operator=(const MonitoredWait&) = delete;
  ~MonitoredWait();

  // Call when the wait has ended. Returns false if the thread must wait a little longer,
  // and then call again.
  static bool try_wakeup();
};

// Precedes the suspension for a checkpoint.
void inspect_threads_before_checkpoint();
// Follows the release of the threads, also in a restored process.
void start_thread_checks();
// For another thread. It calls `try_interrupt` if the initial thread is idle. If `may_wait`, it
// repeats that until the call succeeds, or until a timeout.
void interrupt_idle_initial_thread(bool may_wait, bool (*try_interrupt)());
// start_thread_checks() for that thread, after the end of an interruption with a checkpoint.
void restart_thread_checks();
// Precedes the creation of a thread. Thread-safe.
void record_thread_start();
// Returns whether another application thread has run or been woken since all were last seen idle.
// No page that it has written can then be rebuilt.
bool detect_thread_activity();
// For the initial thread. Records the event that the next commit would find in the other threads.
void check_threads_before_output();

}  // namespace tidemark
