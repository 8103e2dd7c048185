// The wait of another thread than the initial one can end by itself: by a timeout, or by a signal
// from outside. Its end is an event. While wakeups are deferred, the thread continues to wait.
#pragma once

#include <atomic>

namespace tidemark {

// Set during a replay, whose log has no such event. A live commit sets it before it calls
// is_commit_checkpoint_required(), and clears it once it has hashed its pages.
inline constinit std::atomic<bool> are_wakeups_deferred = false;

}  // namespace tidemark
