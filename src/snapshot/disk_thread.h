#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <future>
#include <memory>
#include <string>
#include <thread>

namespace tidemark {

// Runs blocking file operations in order, on one thread. A file system that hangs must not keep the
// node from exiting, so a task may outlive this object and must own all that it accesses.
class DiskThread {
 public:
  using Continuation = std::function<void()>;

  // `description` names the directory in messages.
  DiskThread(asio::io_context& io_context, std::string description);
  // Waits for the posted tasks, and detaches the thread after a timeout.
  ~DiskThread();

  // Both log an exception of `task`.
  void post_task(std::function<void()> task);
  // The result of `task` runs on `io_context`, unless it is empty or this object is destroyed.
  void post_task_with_continuation(std::function<Continuation()> task);

 private:
  struct State;

  std::shared_ptr<State> state_;
  std::future<void> completion_;
  std::thread thread_;
};

}  // namespace tidemark
