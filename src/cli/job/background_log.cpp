#include "cli/job/background_log.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

constexpr size_t kMaxQueuedMessageCount = 1024;

}  // namespace

BackgroundLog::BackgroundLog()
    : direct_logger_(spdlog::default_logger()),
      writer_(std::make_shared<spdlog::details::thread_pool>(kMaxQueuedMessageCount, 1)),
      queueing_logger_(std::make_shared<spdlog::async_logger>(
          direct_logger_->name(), direct_logger_->sinks().front(), writer_,
          spdlog::async_overflow_policy::overrun_oldest)) {
  queueing_logger_->set_level(direct_logger_->level());
  spdlog::set_default_logger(queueing_logger_);
}

BackgroundLog::~BackgroundLog() {
  direct_logger_->set_level(queueing_logger_->level());
  spdlog::set_default_logger(direct_logger_);
}

}  // namespace tidemark
