#include "restart/process/translated_calls.h"

#include <sys/resource.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <csignal>

#include "restart/clocks/clocks.h"
#include "restart/image/kernel_state.h"
#include "restart/image/process_image.h"
#include "restart/log/cancellation.h"
#include "restart/log/log_state.h"
#include "restart/process/program_filters.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constinit utsname first_host{};

// Removes `prefix` and the identifier after it from `path`. Returns their translation.
FixedMessage take_identifier(std::string_view& path, std::string_view prefix,
                             int (*translate)(int)) {
  if (!path.starts_with(prefix)) return {};
  const std::string_view name =
      path.substr(prefix.size(), path.find('/', prefix.size()) - prefix.size());
  path.remove_prefix(prefix.size() + name.size());
  const int identifier = parse_integer<int>(name);
  return identifier > 0 ? FixedMessage("{}{}", prefix, translate(identifier))
                        : FixedMessage("{}{}", prefix, name);
}

clockid_t read_timer_clock(int timer_id) {
  const clockid_t clock = read_timer_clock_id(timer_id);
  return clock == kOwnProcessClock  ? CLOCK_PROCESS_CPUTIME_ID
         : clock == kOwnThreadClock ? CLOCK_THREAD_CPUTIME_ID
                                    : clock;
}

clockid_t read_descriptor_clock(int descriptor) {
  clockid_t clock = CLOCK_REALTIME;
  for_each_line(FixedMessage("/proc/self/fdinfo/{}", descriptor).get_text(),
                [&](std::string_view line) {
                  if (take_word(line) == "clockid:") clock = parse_integer<int>(take_word(line));
                });
  return clock;
}

// timer_settime() and timerfd_settime() have the same arguments.
long set_timer(long number, const SystemCallArguments& arguments) {
  static_assert(TIMER_ABSTIME == TFD_TIMER_ABSTIME);
  const auto timer = static_cast<int>(arguments[0]);
  if ((arguments[1] & TIMER_ABSTIME) == 0 || arguments[2] == 0) {
    return invoke_cancellable_call(number, arguments);
  }
  itimerspec setting = *reinterpret_cast<const itimerspec*>(arguments[2]);
  timespec& deadline = setting.it_value;
  // Zero disarms the timer.
  if (deadline.tv_sec != 0 || deadline.tv_nsec != 0) {
    deadline = to_kernel_time(
        number == SYS_timer_settime ? read_timer_clock(timer) : read_descriptor_clock(timer),
        deadline);
    if (deadline.tv_sec == 0 && deadline.tv_nsec == 0) deadline.tv_nsec = 1;
  }
  return call_kernel(number, timer, arguments[1], &setting, arguments[3]);
}

long create_timer(const SystemCallArguments& arguments) {
  const int clock = translate_clock_id(static_cast<int>(arguments[0]));
  if (arguments[1] == 0) return call_kernel(SYS_timer_create, clock, nullptr, arguments[2]);
  sigevent event = *reinterpret_cast<const sigevent*>(arguments[1]);
  if (event.sigev_notify == SIGEV_THREAD_ID) {
    event._sigev_un._tid = translate_thread_id(event._sigev_un._tid);
  }
  return call_kernel(SYS_timer_create, clock, &event, arguments[2]);
}

}  // namespace

bool has_child(int target) {
  siginfo_t info{};
  return call_kernel(SYS_waitid, target < 0 ? P_PGID : P_PID, std::abs(target), &info,
                     WEXITED | WNOHANG | WNOWAIT, nullptr) == 0;
}

int translate_process_id(int process_id) {
  const int thread_id = translate_thread_id(process_id);
  if (thread_id == process_id || thread_id == log_state.process_id) return thread_id;
  return process_id == log_state.process_id || has_child(process_id) ? process_id : thread_id;
}

const char* translate_proc_path(const char* path, PathBuffer& buffer) {
  std::string_view rest = path;
  if (!rest.starts_with("/proc/")) return path;
  const FixedMessage process = take_identifier(rest, "/proc/", translate_process_id);
  const FixedMessage thread = take_identifier(rest, "/task/", translate_thread_id);
  const auto [end, size] = fmt::format_to_n(buffer.data(), buffer.size() - 1, "{}{}{}",
                                            process.get_text(), thread.get_text(), rest);
  *end = '\0';
  return size < buffer.size() ? buffer.data() : path;
}

void record_host_name() { call_kernel(SYS_uname, &first_host); }

void translate_host_name(utsname& names) {
  std::memcpy(names.nodename, first_host.nodename, sizeof names.nodename);
}

long execute_translated_call(long number, SystemCallArguments arguments) {
  if (installs_seccomp_filter(number, arguments[0])) {
    const long result = invoke_cancellable_call(number, arguments);
    if (result >= 0) record_program_filter(number, arguments, result);
    return result;
  }
  if (!log_state.is_restored || get_real_process_id() != log_state.process_id) {
    return invoke_cancellable_call(number, arguments);
  }
  switch (number) {
    case SYS_timer_settime:
    case SYS_timerfd_settime:
      return set_timer(number, arguments);
    case SYS_timer_create:
      return create_timer(arguments);
    case SYS_getpriority:
    case SYS_setpriority:
      if (static_cast<int>(arguments[0]) != PRIO_PROCESS) break;
      arguments[1] = translate_thread_id(static_cast<int>(arguments[1]));
      break;
    case SYS_getpgrp:
    case SYS_getpgid:
    case SYS_getsid:
    case SYS_setsid: {
      const long result = call_kernel(number, translate_thread_id(static_cast<int>(arguments[0])));
      return result == log_state.process_id ? log_state.original_process_id : result;
    }
    case SYS_setpgid:
      arguments[1] = translate_thread_id(static_cast<int>(arguments[1]));
      [[fallthrough]];
    case SYS_sched_getattr:
    case SYS_sched_setattr:
    case SYS_sched_rr_get_interval:
    case SYS_process_vm_readv:
      arguments[0] = translate_thread_id(static_cast<int>(arguments[0]));
      break;
    default:
      break;
  }
  return invoke_cancellable_call(number, arguments);
}

}  // namespace tidemark
