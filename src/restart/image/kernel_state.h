// What the kernel keeps of the whole process, other than memory and descriptors.
#pragma once

#include <linux/limits.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>

#include <array>
#include <chrono>
#include <csignal>
#include <ctime>
#include <optional>
#include <vector>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// The results of read_timer_clock_id() for the processor time of the timer's creator.
constexpr clockid_t kOwnProcessClock = -6;
constexpr clockid_t kOwnThreadClock = -2;

clockid_t read_timer_clock_id(int timer_id);
std::chrono::nanoseconds to_duration(const timespec& time);
// Precedes a restore: the saved process may have raised its limits before it allocated its memory
// and threads. KernelState::restore_state() lowers them again.
void raise_soft_limits();

std::chrono::nanoseconds read_kernel_time(clockid_t clock);

// A save and a restore run in the handler of kSuspendSignal, while the other threads are suspended.
class KernelState {
 public:
  // Returns false if /proc is unreadable.
  bool save_state();
  // Does not change the working directory, which may not exist on this machine.
  void restore_state();
  // restore_state() sets each timer to its remaining time at the save. This subtracts the time
  // between the two from each real-time timer that has neither expired nor been set since.
  void restore_timer_deadlines() const;

  const char* get_working_directory() const { return working_directory_.data(); }

 private:
  struct PosixTimer {
    int timer_id;
    clockid_t clock;
    sigevent event;
    itimerspec setting;
  };

  bool save_memory_layout();
  bool save_posix_timers();
  void restore_posix_timers() const;
  void save_attributes();
  void restore_attributes() const;
  // `remaining_time` was read after `read_time`. Returns nothing if the deadline has changed.
  std::optional<std::chrono::nanoseconds> compute_remaining_time(
      std::chrono::nanoseconds saved_time, std::chrono::nanoseconds remaining_time,
      std::chrono::nanoseconds read_time) const;

  prctl_mm_map memory_layout_{};
  std::array<KernelSignalAction, NSIG> signal_actions_{};
  std::array<itimerval, 3> interval_timers_{};
  std::vector<PosixTimer> posix_timers_;
  std::array<rlimit, RLIM_NLIMITS> limits_{};
  unsigned long permitted_register_sets_ = 0;
  long umask_ = 0;
  int is_subreaper_ = 0;
  long is_dumpable_ = 1;
  long huge_page_flags_ = 0;
  std::array<char, 16> oom_score_adjustment_{};
  // CLOCK_REALTIME.
  std::chrono::nanoseconds save_time_{};
  std::chrono::nanoseconds restore_delay_{};
  // CLOCK_MONOTONIC, before and after restore_state() has set the timers.
  std::chrono::nanoseconds min_restore_time_{};
  std::chrono::nanoseconds max_restore_time_{};
  std::array<char, PATH_MAX> working_directory_{};
};

// Makes this process the first one that the kernel ends when memory runs out.
void maximize_oom_score();

}  // namespace tidemark
