#include <unistd.h>

#include <cstdio>

#include "scenarios.h"

namespace tidemark::test {

void sum_standard_input() {
  auto* total = map_elements<long>("total", 1);
  for (size_t step = 0; step < get_parameter("STEP_COUNT", 10); ++step) {
    long value = 0;
    for (int count = 0; tdm_get_rank() == 0 && count < 10'000 && std::scanf("%ld", &value) == 1;
         ++count) {
      *total += value;
    }
    tdm_wait_barrier();
    // The line stays incomplete across a commit.
    std::printf("rank %d step %zu", tdm_get_rank(), step);
    std::fflush(stdout);
    const long sum = *total;
    tdm_wait_barrier();
    std::printf(" total %ld\n", sum);
    std::fflush(stdout);
    while (step == 5 && ::access("stop", F_OK) != 0) ::usleep(10'000);
  }
}

void count_until_stopped() {
  auto* counts = map_elements<long>("counts", 2);
  long step = 0;
  for (bool is_stopped = false; !is_stopped; ++step) {
    tdm_acquire_lock(0);
    ++counts[0];
    if (tdm_get_rank() == 0) counts[1] = ::access("stop", F_OK) == 0 ? 1 : 0;
    tdm_release_lock(0);
    tdm_wait_barrier();
    is_stopped = counts[1] != 0;
    ::usleep(10'000);
    tdm_wait_barrier();
  }
  std::printf("rank %d has missed %ld steps\n", tdm_get_rank(),
              counts[0] - step * tdm_get_worker_count());
}

}  // namespace tidemark::test
