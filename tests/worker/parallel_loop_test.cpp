#include "worker/restart/parallel_loop.h"

#include <gmock/gmock.h>

#include <latch>

namespace tidemark {
namespace {

TEST(ParallelLoop, RunsEachIterationOnceWithAnyNumberOfHelpers) {
  for (const unsigned helper_count : {0, 1, 3}) {
    ParallelLoop loop;
    loop.start_helpers(helper_count);
    for (size_t count = 0; count < 200; ++count) {
      std::vector<int> call_counts(count);
      loop.run_loop(count, [&](size_t index) { ++call_counts[index]; });
      ASSERT_THAT(call_counts, testing::Each(1));
    }
  }
}

TEST(ParallelLoop, UsesAllHelpersAtOnce) {
  ParallelLoop loop;
  loop.start_helpers(3);
  std::latch all_running(4);
  loop.run_loop(4, [&](size_t) { all_running.arrive_and_wait(); });
}

TEST(ParallelLoop, RethrowsAnExceptionOnce) {
  ParallelLoop loop;
  loop.start_helpers(2);
  EXPECT_THROW(loop.run_loop(50, [](size_t) { throw std::runtime_error("failure"); }),
               std::runtime_error);
  EXPECT_NO_THROW(loop.run_loop(50, [](size_t) {}));
}

}  // namespace
}  // namespace tidemark
