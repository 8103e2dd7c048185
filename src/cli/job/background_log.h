#pragma once

#include <spdlog/async.h>

namespace tidemark {

// During its lifetime, one background thread writes the default logger's messages, so that a
// blocked standard error stalls no other thread. A full queue drops its oldest message (I6).
class BackgroundLog {
 public:
  BackgroundLog();
  BackgroundLog(const BackgroundLog&) = delete;
  // Writes the queued messages.
  ~BackgroundLog();

 private:
  std::shared_ptr<spdlog::logger> direct_logger_;
  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<spdlog::logger> queueing_logger_;
};

}  // namespace tidemark
