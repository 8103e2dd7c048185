// Shows whether a thread of this process has had a processor between two readings.
#pragma once

#include <cstdint>

#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {

struct ThreadProgress {
  // -1 if the thread has ended. A virtual machine's kernel subtracts steal time, so a thread can
  // run and block again without gaining any.
  int64_t run_time_ns = -1;
  // How often the scheduler has switched to the thread. 0 without CONFIG_SCHED_INFO.
  uint64_t time_slice_count = 0;

  bool operator==(const ThreadProgress&) const = default;
};

inline ThreadProgress read_thread_progress(int thread_id) {
  // The kernel's identifier of a thread's scheduler clock.
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(thread_id) << 3 | 6);
  timespec time{};
  if (call_kernel(SYS_clock_gettime, clock, &time) != 0) return {};
  ThreadProgress progress{time.tv_sec * 1'000'000'000 + time.tv_nsec};
  for_each_line(FixedMessage("/proc/self/task/{}/schedstat", thread_id).get_text(),
                [&](std::string_view line) {
                  progress.time_slice_count = parse_integer(line.substr(line.rfind(' ') + 1));
                });
  return progress;
}

}  // namespace tidemark
