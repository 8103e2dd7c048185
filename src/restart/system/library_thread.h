// The library's own threads. Images neither suspend nor restore them.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <stop_token>
#include <vector>

namespace tidemark {

// A std::jthread with a name, which starts with all asynchronous signals blocked. Its creation
// calls the program's malloc(), unless it takes over the stack of an abandoned thread. So create it
// only before the first checkpoint of a process.
class LibraryThread {
 public:
  LibraryThread() = default;
  // `name` has at most 15 characters. `function` must own no descriptor and no mapping. Returns
  // once the thread is registered and holds no lock of the C library. Throws std::system_error.
  LibraryThread(const char* name, std::function<void(const std::stop_token&)> function);
  LibraryThread(LibraryThread&& other) noexcept { std::swap(state_, other.state_); }
  LibraryThread& operator=(LibraryThread&& other) noexcept {
    std::swap(state_, other.state_);
    return *this;
  }
  // Requests a stop, and joins the thread, unless that is abandoned.
  ~LibraryThread();

  // Lets the thread run until the process ends.
  void detach() { state_ = nullptr; }

  struct State;

 private:
  State* state_ = nullptr;
};

// Async-signal-safe.
bool is_library_thread();

// The kernel's identifiers of the running library threads.
std::vector<int> get_library_thread_ids();

// For a restored process, in which the library threads of the image do not exist. Their objects
// must be detached, or be destroyed before the next thread starts.
void abandon_library_threads();

// The destructor of `condition` would wait forever for an abandoned thread that was waiting on it.
inline void discard_waiters(std::condition_variable& condition) { std::construct_at(&condition); }

}  // namespace tidemark
