#include "restart/image/kernel_state.h"

#include <algorithm>

#include "restart/image/process_image.h"
#include "restart/image/restorer.h"
#include "restart/image/thread_suspension.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

// A process must request the AMX registers (Linux 5.16) before it uses them.
constexpr int kGetRegisterPermissions = 0x1022;
constexpr int kRequestRegisterPermission = 0x1023;
constexpr int kTileDataRegisters = 18;

constexpr const char* kOomScorePath = "/proc/self/oom_score_adj";

// The hard limit of this host bounds `value`.
void set_limit(size_t resource, rlimit value) {
  rlimit limit{};
  call_kernel(SYS_getrlimit, resource, &limit);
  limit = {std::min(value.rlim_cur, limit.rlim_max), std::min(value.rlim_max, limit.rlim_max)};
  call_kernel(SYS_setrlimit, resource, &limit);
}

nanoseconds to_duration(const timeval& time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

void write_oom_score(const char* adjustment) {
  const long descriptor = call_kernel(SYS_open, kOomScorePath, O_WRONLY);
  call_kernel(SYS_write, descriptor, adjustment, std::strlen(adjustment));
  call_kernel(SYS_close, descriptor);
}

}  // namespace

nanoseconds to_duration(const timespec& time) { return time.tv_sec * 1s + time.tv_nsec * 1ns; }

clockid_t read_timer_clock_id(int timer_id) {
  clockid_t clock = CLOCK_REALTIME;
  int listed_id = -1;
  for_each_line("/proc/self/timers", [&](std::string_view line) {
    const std::string_view key = take_word(line);
    if (key == "ID:") listed_id = parse_integer<int>(take_word(line));
    if (key == "ClockID:" && listed_id == timer_id) clock = parse_integer<int>(take_word(line));
  });
  return clock;
}

nanoseconds read_kernel_time(clockid_t clock) {
  timespec time{};
  call_kernel(SYS_clock_gettime, clock, &time);
  return to_duration(time);
}

void raise_soft_limits() {
  for (size_t resource = 0; resource < RLIM_NLIMITS; ++resource) {
    set_limit(resource, {RLIM_INFINITY, RLIM_INFINITY});
  }
}

bool KernelState::save_state() {
  save_time_ = read_kernel_time(CLOCK_REALTIME);
  for (int signal = 1; signal < NSIG; ++signal) {
    call_kernel(SYS_rt_sigaction, signal, nullptr, &signal_actions_[signal], sizeof(long));
  }
  for (size_t index = 0; index < interval_timers_.size(); ++index) {
    call_kernel(SYS_getitimer, index, &interval_timers_[index]);
  }
  for (size_t index = 0; index < limits_.size(); ++index) {
    call_kernel(SYS_getrlimit, index, &limits_[index]);
  }
  call_kernel(SYS_arch_prctl, kGetRegisterPermissions, &permitted_register_sets_);
  umask_ = static_cast<long>(read_status_field("Umask:", 8));
  if (call_kernel(SYS_getcwd, working_directory_.data(), working_directory_.size()) < 0) {
    working_directory_[0] = 0;
  }
  save_attributes();
  return save_memory_layout() && save_posix_timers();
}

bool KernelState::save_memory_layout() {
  // Numbered as in proc(5). The second field is the program's name, which may contain anything.
  std::array<unsigned long, 52> fields{};
  const bool is_readable = for_each_line("/proc/self/stat", [&](std::string_view line) {
    line.remove_prefix(line.rfind(')') + 1);
    for (unsigned long& field : std::span(fields).subspan(3))
      field = parse_integer(take_word(line));
  });
  memory_layout_ = {.start_code = fields[26],
                    .end_code = fields[27],
                    .start_data = fields[45],
                    .end_data = fields[46],
                    .start_brk = fields[47],
                    .brk = static_cast<unsigned long>(call_kernel(SYS_brk, 0)),
                    .start_stack = fields[28],
                    .arg_start = fields[48],
                    .arg_end = fields[49],
                    .env_start = fields[50],
                    .env_end = fields[51],
                    .exe_fd = ~0U};
  return is_readable;
}

// Each timer has four lines: "ID: 0", "signal: 14/ADDRESS", "notify: signal/tid.7" and "ClockID:
// 1".
bool KernelState::save_posix_timers() {
  posix_timers_.clear();
  PosixTimer timer{};
  const bool is_readable = for_each_line("/proc/self/timers", [&](std::string_view line) {
    const auto take_field = [&] { return take_word(line, " /."); };
    const std::string_view key = take_field();
    if (key == "ID:") {
      timer = {.timer_id = parse_integer<int>(take_field())};
    } else if (key == "signal:") {
      timer.event.sigev_signo = parse_integer<int>(take_field());
      timer.event.sigev_value.sival_ptr = reinterpret_cast<void*>(parse_integer(take_field(), 16));
    } else if (key == "notify:") {
      timer.event.sigev_notify = take_field() == "none" ? SIGEV_NONE : SIGEV_SIGNAL;
      if (take_field() != "tid") return;
      timer.event.sigev_notify = SIGEV_THREAD_ID;
      timer.event._sigev_un._tid = get_original_thread_id(parse_integer<int>(take_field()));
    } else if (key == "ClockID:" && reinterpret_cast<uintptr_t>(
                                        timer.event.sigev_value.sival_ptr) != kLibraryTimerValue) {
      timer.clock = parse_integer<int>(take_field());
      call_kernel(SYS_timer_gettime, timer.timer_id, &timer.setting);
      posix_timers_.push_back(timer);
    }
  });
  std::ranges::sort(posix_timers_, {}, &PosixTimer::timer_id);
  return is_readable;
}

void KernelState::restore_state() {
  for (size_t index = 0; index < limits_.size(); ++index) {
    set_limit(index, limits_[index]);
  }
  check_restore_step(
      call_kernel(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, &memory_layout_, sizeof memory_layout_),
      "PR_SET_MM_MAP");
  if ((permitted_register_sets_ >> kTileDataRegisters & 1) != 0) {
    check_restore_step(call_kernel(SYS_arch_prctl, kRequestRegisterPermission, kTileDataRegisters),
                       "requesting the AMX registers");
  }
  call_kernel(SYS_umask, umask_);
  for (int signal = 1; signal < NSIG; ++signal) {
    call_kernel(SYS_rt_sigaction, signal, &signal_actions_[signal], nullptr, sizeof(long));
  }
  restore_delay_ = std::max(read_kernel_time(CLOCK_REALTIME) - save_time_, 0ns);
  min_restore_time_ = read_kernel_time(CLOCK_MONOTONIC);
  for (size_t index = 0; index < interval_timers_.size(); ++index) {
    itimerval setting = interval_timers_[index];
    // A periodic ITIMER_REAL that has expired is started again only when its signal is delivered.
    // The other two keep their interval while they are disarmed.
    if (index == ITIMER_REAL && !timerisset(&setting.it_value)) {
      setting.it_value = setting.it_interval;
    }
    call_kernel(SYS_setitimer, index, &setting, nullptr);
  }
  restore_posix_timers();
  max_restore_time_ = read_kernel_time(CLOCK_MONOTONIC);
  restore_attributes();
}

void maximize_oom_score() { write_oom_score("1000"); }

void KernelState::save_attributes() {
  call_kernel(SYS_prctl, PR_GET_CHILD_SUBREAPER, &is_subreaper_);
  is_dumpable_ = call_kernel(SYS_prctl, PR_GET_DUMPABLE);
  huge_page_flags_ = call_kernel(SYS_prctl, PR_GET_THP_DISABLE, 0, 0, 0, 0);
  oom_score_adjustment_ = {};
  call_kernel(SYS_read, RawFile(kOomScorePath).get(), oom_score_adjustment_.data(),
              oom_score_adjustment_.size() - 1);
}

// An attribute that this host refuses keeps the node's value.
void KernelState::restore_attributes() const {
  call_kernel(SYS_prctl, PR_SET_CHILD_SUBREAPER, is_subreaper_);
  call_kernel(SYS_prctl, PR_SET_THP_DISABLE, huge_page_flags_ & 1, huge_page_flags_ & ~1, 0, 0);
  write_oom_score(oom_score_adjustment_.data());
  call_kernel(SYS_prctl, PR_SET_DUMPABLE, is_dumpable_);
}

std::optional<nanoseconds> KernelState::compute_remaining_time(nanoseconds saved_time,
                                                               nanoseconds remaining_time,
                                                               nanoseconds read_time) const {
  // getitimer() rounds to this.
  constexpr nanoseconds kResolution = 1us;
  const nanoseconds elapsed_time = saved_time - remaining_time;
  if (remaining_time == 0ns || elapsed_time < read_time - max_restore_time_ - kResolution ||
      elapsed_time > read_kernel_time(CLOCK_MONOTONIC) - min_restore_time_ + kResolution) {
    return std::nullopt;
  }
  return std::max(remaining_time - restore_delay_, kResolution);
}

void KernelState::restore_timer_deadlines() const {
  const nanoseconds read_time = read_kernel_time(CLOCK_MONOTONIC);
  itimerval alarm{};
  call_kernel(SYS_getitimer, ITIMER_REAL, &alarm);
  if (const auto time = compute_remaining_time(to_duration(interval_timers_[ITIMER_REAL].it_value),
                                               to_duration(alarm.it_value), read_time)) {
    alarm.it_value = {*time / 1s, *time % 1s / 1us};
    call_kernel(SYS_setitimer, ITIMER_REAL, &alarm, nullptr);
  }
  for (const PosixTimer& timer : posix_timers_) {
    // The clocks of other processes and threads have negative identifiers.
    if (timer.clock < 0 || timer.clock == CLOCK_PROCESS_CPUTIME_ID ||
        timer.clock == CLOCK_THREAD_CPUTIME_ID) {
      continue;
    }
    itimerspec setting{};
    call_kernel(SYS_timer_gettime, timer.timer_id, &setting);
    if (const auto time = compute_remaining_time(to_duration(timer.setting.it_value),
                                                 to_duration(setting.it_value), read_time)) {
      setting.it_value = {*time / 1s, *time % 1s / 1ns};
      call_kernel(SYS_timer_settime, timer.timer_id, 0, &setting, nullptr);
    }
  }
}

// The program holds the identifiers, and the kernel assigns them in ascending order.
void KernelState::restore_posix_timers() const {
  for (PosixTimer timer : posix_timers_) {
    timer.event._sigev_un._tid = translate_thread_id(timer.event._sigev_un._tid);
    int timer_id = -1;
    while (timer_id < timer.timer_id) {
      if (timer_id >= 0) call_kernel(SYS_timer_delete, timer_id);
      check_restore_step(call_kernel(SYS_timer_create, timer.clock, &timer.event, &timer_id),
                         "timer_create");
    }
    check_restore_step(timer_id == timer.timer_id ? 0 : -EEXIST, "obtaining a timer's identifier");
    call_kernel(SYS_timer_settime, timer_id, 0, &timer.setting, nullptr);
  }
}

}  // namespace tidemark
