#include "node/workers/idle_poller.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>

#include "node/workers/steal_monitor.h"
#include "node/workers/worker_environment.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

void wait_for_polling_threads(const IdlePoller& poller, size_t count) {
  while (poller.count_polling_threads() != count) std::this_thread::sleep_for(1ms);
}

size_t count_idle_policy_threads() {
  return std::ranges::count_if(
      std::filesystem::directory_iterator("/proc/self/task"), [](const auto& task) {
        return ::sched_getscheduler(std::stoi(task.path().filename())) == SCHED_IDLE;
      });
}

NodeOptions create_options(std::vector<uint32_t> host_indices, uint32_t workers_per_node) {
  NodeOptions options;
  options.addresses.resize(host_indices.size());
  options.layout.worker_count = workers_per_node * host_indices.size();
  options.layout.host_indices = std::move(host_indices);
  return options;
}

TEST(IdlePoller, PollsWithTheIdlePolicyFromARequestUntilItsDestruction) {
  IdlePoller poller({::sched_getcpu()}, 24h);
  EXPECT_EQ(poller.count_polling_threads(), 0);
  poller.record_request();
  wait_for_polling_threads(poller, 1);
  EXPECT_EQ(count_idle_policy_threads(), 1);
}

TEST(IdlePoller, SleepsWithoutRequests) {
  IdlePoller poller({::sched_getcpu()}, 50ms);
  while (poller.count_polling_threads() == 0) {
    poller.record_request();
    std::this_thread::sleep_for(1ms);
  }
  wait_for_polling_threads(poller, 0);
  EXPECT_EQ(count_idle_policy_threads(), 1);
}

TEST(IdlePoller, DefaultsToCoresThatOneNodesWorkersFill) {
  const uint32_t core_count = count_usable_cores();
  EXPECT_EQ(list_polled_cores(create_options({0, 1}, core_count)).size(),
            core_count > 1 ? core_count : 0);
  EXPECT_TRUE(list_polled_cores(create_options({0, 0}, core_count)).empty());
  EXPECT_TRUE(list_polled_cores(create_options({0}, core_count)).empty());
  if (core_count > 1) {
    EXPECT_TRUE(list_polled_cores(create_options({0, 1}, core_count - 1)).empty());
  }
}

TEST(IdlePoller, FollowsAnExplicitPolicy) {
  NodeOptions options = create_options({0, 1}, count_usable_cores());
  options.polling_policy = PollingPolicy::never;
  EXPECT_TRUE(list_polled_cores(options).empty());
  options = create_options({0, 0}, 1);
  options.polling_policy = PollingPolicy::always;
  EXPECT_EQ(list_polled_cores(options).size(), count_usable_cores());
}

TEST(StealMonitor, HoldsAHighStealTimeAndThenSamplesAgain) {
  std::string times = "cpu  100 0 0 900 0 0 0 500 7 0";
  StealMonitor monitor([&] { return times; });
  const StealMonitor::Clock::time_point start;
  EXPECT_FALSE(monitor.has_high_steal_time(start));
  times = "cpu  150 0 0 941 0 0 0 509 7 0";
  EXPECT_FALSE(monitor.has_high_steal_time(start + 1s));
  times = "cpu  200 0 0 980 0 0 0 520 7 0";
  EXPECT_FALSE(monitor.has_high_steal_time(start + 1500ms));
  EXPECT_TRUE(monitor.has_high_steal_time(start + 2s));
  times = "cpu  200 3000 0 980 0 0 0 520 7 0";
  EXPECT_TRUE(monitor.has_high_steal_time(start + 31s));
  EXPECT_FALSE(monitor.has_high_steal_time(start + 32s));
  times = "cpu  200 3000 0 1060 0 0 0 540 7 0";
  EXPECT_TRUE(monitor.has_high_steal_time(start + 33s));
}

TEST(StealMonitor, ReportsNoStealTimeWithoutProcessorTimes) {
  StealMonitor monitor([] { return std::string(); });
  const StealMonitor::Clock::time_point start;
  EXPECT_FALSE(monitor.has_high_steal_time(start));
  EXPECT_FALSE(monitor.has_high_steal_time(start + 1s));
  EXPECT_TRUE(StealMonitor::read_processor_times().starts_with("cpu "));
}

}  // namespace
}  // namespace tidemark
