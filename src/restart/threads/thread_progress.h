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
  // How often the scheduler has switched to or from the thread, or 0 if that is unknown.
  uint64_t switch_count = 0;

  bool has_not_run_since(const ThreadProgress& earlier) const {
    return switch_count != 0 && switch_count == earlier.switch_count &&
           run_time_ns == earlier.run_time_ns;
  }
};

// Counts the switches to the thread. Returns 0 without CONFIG_SCHED_INFO.
inline uint64_t read_time_slice_count(int thread_id) {
  uint64_t count = 0;
  for_each_line(
      FixedMessage("/proc/self/task/{}/schedstat", thread_id).get_text(),
      [&](std::string_view line) { count = parse_integer(line.substr(line.rfind(' ') + 1)); });
  return count;
}

// Counts the switches from the thread, on every kernel. Returns 0 unless it is blocked.
inline uint64_t read_context_switch_count(int thread_id) {
  // The state "sleeping" precedes the switch. Reading this file waits for the switch itself.
  bool is_blocked = false;
  for_each_line(FixedMessage("/proc/self/task/{}/syscall", thread_id).get_text(),
                [&](std::string_view line) { is_blocked = line != "running"; });
  if (!is_blocked) return 0;
  uint64_t count = 0;
  for_each_line(FixedMessage("/proc/self/task/{}/status", thread_id).get_text(),
                [&](std::string_view line) {
                  if (take_word(line).ends_with("voluntary_ctxt_switches:"))
                    count += parse_integer(take_word(line));
                });
  return count;
}

inline ThreadProgress read_thread_progress(int thread_id) {
  // The kernel's identifier of a thread's scheduler clock.
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(thread_id) << 3 | 6);
  timespec time{};
  if (call_kernel(SYS_clock_gettime, clock, &time) != 0) return {};
  const uint64_t time_slice_count = read_time_slice_count(thread_id);
  return {time.tv_sec * 1'000'000'000 + time.tv_nsec,
          time_slice_count != 0 ? time_slice_count : read_context_switch_count(thread_id)};
}

}  // namespace tidemark
