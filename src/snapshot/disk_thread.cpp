#include "snapshot/disk_thread.h"

#include <spdlog/spdlog.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <csignal>
#include <mutex>

namespace tidemark {
namespace {

constexpr std::chrono::seconds kJoinTimeout{10};

}  // namespace

struct DiskThread::State {
  std::string description;
  asio::io_context tasks;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{tasks.get_executor()};
  std::mutex mutex;
  // Null once the destructor has begun.
  asio::io_context* continuations = nullptr;
};

DiskThread::DiskThread(asio::io_context& io_context, std::string description)
    : state_(std::make_shared<State>()) {
  state_->description = std::move(description);
  state_->continuations = &io_context;
  std::packaged_task<void()> run_tasks([state = state_] {
    // A write past `ulimit -f` then fails, like one to a full disk, instead of ending the node.
    sigset_t signals;
    ::sigfillset(&signals);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    state->tasks.run();
  });
  completion_ = run_tasks.get_future();
  thread_ = std::thread(std::move(run_tasks));
}

DiskThread::~DiskThread() {
  {
    const std::lock_guard lock(state_->mutex);
    state_->continuations = nullptr;
  }
  state_->work_guard.reset();
  if (completion_.wait_for(kJoinTimeout) == std::future_status::ready) {
    thread_.join();
    return;
  }
  spdlog::warn("{}: a file operation has not returned within {} s, and is abandoned",
               state_->description, kJoinTimeout.count());
  state_->tasks.stop();
  thread_.detach();
}

void DiskThread::post_task(std::function<void()> task) {
  asio::post(state_->tasks, [state = state_.get(), task = std::move(task)] {
    try {
      task();
    } catch (const std::exception& error) {
      spdlog::error("{}: {}", state->description, error.what());
    }
  });
}

void DiskThread::post_task_with_continuation(std::function<Continuation()> task) {
  post_task([state = state_.get(), task = std::move(task)] {
    Continuation continuation = task();
    const std::lock_guard lock(state->mutex);
    if (continuation && state->continuations != nullptr) {
      asio::post(*state->continuations, std::move(continuation));
    }
  });
}

}  // namespace tidemark
