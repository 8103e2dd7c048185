// What the kernel keeps of the whole process, other than memory and descriptors.
#pragma once

#include <linux/limits.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/time.h>

#include <array>
#include <csignal>
#include <ctime>
#include <vector>

#include "restart/system/raw_system_call.h"

namespace tidemark {

// Precedes a restore: the saved process may have raised its limits before it allocated its memory
// and threads. KernelState::restore_state() lowers them again.
void raise_soft_limits();

// Its functions run in the handler of kSuspendSignal, while the other threads are suspended.
class KernelState {
 public:
  // Returns false if /proc is unreadable.
  bool save_state();
  // Does not change the working directory, which may not exist on this machine.
  void restore_state() const;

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

  prctl_mm_map memory_layout_{};
  std::array<KernelSignalAction, NSIG> signal_actions_{};
  std::array<itimerval, 3> interval_timers_{};
  std::vector<PosixTimer> posix_timers_;
  std::array<rlimit, RLIM_NLIMITS> limits_{};
  unsigned long permitted_register_sets_ = 0;
  long umask_ = 0;
  int is_subreaper_ = 0;
  long huge_page_flags_ = 0;
  std::array<char, 16> oom_score_adjustment_{};
  std::array<char, PATH_MAX> working_directory_{};
};

}  // namespace tidemark
