#include "cli/job/background_log.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

struct BlockingSink : spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    is_blocked.wait(true);
    messages.emplace_back(message.payload.begin(), message.payload.end());
  }
  void flush_() override {}

  std::atomic<bool> is_blocked = true;
  std::vector<std::string> messages;
};

TEST(BackgroundLog, BlockedOutputStallsNoCallerAndKeepsTheLastMessages) {
  const auto previous_logger = spdlog::default_logger();
  const auto sink = std::make_shared<BlockingSink>();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  {
    const BackgroundLog log;
    for (int index = 0; index < 5000; ++index) spdlog::warn("{}", index);
    sink->is_blocked = false;
    sink->is_blocked.notify_all();
  }
  spdlog::set_default_logger(previous_logger);
  ASSERT_THAT(sink->messages,
              testing::SizeIs(testing::AllOf(testing::Ge(1024), testing::Le(1025))));
  EXPECT_EQ(sink->messages.back(), "4999");
}

}  // namespace
}  // namespace tidemark
