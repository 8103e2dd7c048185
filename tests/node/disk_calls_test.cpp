#include "restart/system/disk_calls.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/check.h"
#include "common/subprocess.h"

namespace tidemark {
namespace {

// A read from an empty pipe stands for a call that the disk does not complete.
[[noreturn]] void abandon_call_and_continue() {
  static char byte = 0;
  static std::atomic<bool> is_disk_hung = true;
  start_disk_thread(is_disk_hung);
  const auto [reader, writer] = create_pipe();
  TIDEMARK_CHECK(call_disk(SYS_write, writer.get(), "x", 1) == -ETIMEDOUT);
  is_disk_hung = false;
  TIDEMARK_CHECK(call_disk(SYS_read, reader.get(), &byte, 1) == -ETIMEDOUT);
  TIDEMARK_CHECK(call_disk(SYS_write, writer.get(), "a", 1) == -ETIMEDOUT);
  TIDEMARK_CHECK(::write(writer.get(), "b", 1) == 1);
  while (call_disk(SYS_write, writer.get(), "c", 1) == -ETIMEDOUT) std::this_thread::yield();
  TIDEMARK_CHECK(call_disk(SYS_read, reader.get(), &byte, 1) == 1 && byte == 'c');
  std::_Exit(0);
}

// The thread never ends, so the test has its own process.
TEST(DiskCallsDeathTest, CallsTimeOutUntilAHungOneReturns) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(abandon_call_and_continue(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tidemark
