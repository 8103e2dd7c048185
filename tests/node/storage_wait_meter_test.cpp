#include "node/workers/storage_wait_meter.h"

#include <gtest/gtest.h>

#include "support/process.h"

namespace tidemark::test {
namespace {

using namespace std::chrono_literals;

constexpr StorageWaitMeter::Duration kPeriod = 10s;

// Each command runs as the child of a wrapper, with a start timeout of 8 periods and an unavailable
// timeout of 3.
class StorageWaitMeterTest : public testing::Test {
 protected:
  void start_command(const std::string& command) {
    process_.emplace(directory_, std::vector<std::string>{
                                     "sh", "-c", "mkfifo fifo; (" + command + "); echo ended"});
    meter_.emplace(process_->get_process_id(), 8 * kPeriod, 3 * kPeriod);
  }
  void wait_for_period(StorageWaitMeter::Duration expected_time) {
    process_->wait_for_condition(
        [&] {
          meter_->record_progress();
          return meter_->advance_time(kPeriod) == expected_time;
        },
        "the expected state of the command");
  }

  TemporaryDirectory directory_;
  std::optional<Process> process_;
  std::optional<StorageWaitMeter> meter_;
};

TEST_F(StorageWaitMeterTest, ReadingCountsBeyondTheUnavailableTimeout) {
  start_command("exec cat /dev/zero > /dev/null");
  for (int count = 0; count < 10; ++count) {
    process_->wait_for_condition([&] { return meter_->advance_time(kPeriod) == kPeriod; },
                                 "a period with reads");
  }
}

TEST_F(StorageWaitMeterTest, BlockedOpenCountsUpToTheUnavailableTimeout) {
  start_command("echo started; : < fifo");
  process_->wait_for_output("started");
  StorageWaitMeter::Duration total_time{};
  process_->wait_for_condition(
      [&] { return (total_time += meter_->advance_time(kPeriod)) >= 3 * kPeriod; },
      "three periods in open()");
  // The start of the shell may have counted as reading.
  for (int count = 0; count < 3; ++count) meter_->advance_time(kPeriod);
  EXPECT_EQ(meter_->advance_time(kPeriod), 0s);
  wait_for_period(kPeriod);
}

TEST_F(StorageWaitMeterTest, ComputingSleepingAndBeingStoppedDoNotCount) {
  for (const char* command : {"while :; do :; done", "exec sleep 1000", "kill -STOP 0"}) {
    SCOPED_TRACE(command);
    start_command(std::string("echo started; ") + command);
    process_->wait_for_output("started");
    int uncounted_period_count = 0;
    process_->wait_for_condition(
        [&] {
          meter_->record_progress();
          const bool is_counted = meter_->advance_time(kPeriod) != 0s;
          return (uncounted_period_count = is_counted ? 0 : uncounted_period_count + 1) == 8;
        },
        "a whole start timeout without storage waits");
  }
}

}  // namespace
}  // namespace tidemark::test
