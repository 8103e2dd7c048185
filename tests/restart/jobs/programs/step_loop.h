#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <functional>
#include <thread>
#include <tidemark/tidemark.hpp>

#include "common/check.h"

#ifndef BUILD_NUMBER
#define BUILD_NUMBER 1
#endif

namespace tidemark::test {

// Calls `check_state` and `pass_barrier` in each step, until the file "stop" exists.
inline void run_steps(
    const std::function<void(long step)>& check_state,
    void (*pass_barrier)() = [] { wait_barrier(); }) {
  const int rank = tdm_get_rank();
  const std::span<long> step_counts = map_array<long>("step_counts", tdm_get_worker_count());
  for (long step = 1; step == 1 || get_reduction(0, Reduction::sum) == 0; ++step) {
    check_state(step);
    TIDEMARK_CHECK(++step_counts[rank] == step);
    if (rank == 0 && ::access("stop", F_OK) == 0) contribute_value(0, Reduction::sum, 1);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    pass_barrier();
    if (rank == 0) fmt::print("step {} of build {}\n", step, BUILD_NUMBER);
    std::fflush(stdout);
  }
}

}  // namespace tidemark::test
