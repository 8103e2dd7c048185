#include "restart/process/descendants.h"

#include <sys/resource.h>
#include <sys/wait.h>

#include <optional>

#include "restart/log/log_state.h"
#include "restart/process/interface.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// The mark is a random soft limit of RLIMIT_LOCKS, which Linux does not enforce. Unlike a process
// group, a descriptor or a variable, it survives setsid(), close_range() and a new environment.
constinit std::atomic<rlim_t> mark = 0;
constinit std::atomic<rlim_t> original_limit = 0;
// The result of the last search, or 0.
constinit std::atomic<int> descendant_id = 0;
// The process had a child before it loaded the library, such as the `tee` of `> >(tee log)`. That
// belongs to the wrapper, for which the node accounts.
constinit bool has_inherited_child = false;

// Returns nothing without a child, and otherwise whether one has exited.
std::optional<bool> poll_children() {
  siginfo_t info{};
  if (call_kernel(SYS_waitid, P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT, nullptr) != 0)
    return std::nullopt;
  return info.si_pid != 0;
}

// It precedes start_setup_trap(), which would count its call as an effect of the program.
[[gnu::constructor(101)]] void record_inherited_child() {
  has_inherited_child = poll_children().has_value();
}

rlimit get_lock_limit(int process_id) {
  rlimit limit{};
  call_kernel(SYS_prlimit64, process_id, RLIMIT_LOCKS, nullptr, &limit);
  return limit;
}

void set_lock_limit(rlim_t value) {
  const rlimit limit{value, get_lock_limit(0).rlim_max};
  call_kernel(SYS_prlimit64, 0, RLIMIT_LOCKS, &limit, nullptr);
}

bool is_running_descendant(int process_id) {
  if (mark == 0 || process_id <= 0 || process_id == get_real_process_id() ||
      get_lock_limit(process_id).rlim_cur != mark)
    return false;
  bool is_running = false;
  for_each_line(FixedMessage("/proc/{}/status", process_id).get_text(), [&](std::string_view line) {
    if (take_word(line) == "State:") is_running = take_word(line) != "Z";
  });
  return is_running;
}

}  // namespace

bool has_running_descendant(int target) {
  if (target > 0) return is_running_descendant(target);
  bool has_member = false;
  for_each_numeric_entry("/proc", [&](int process_id) {
    has_member |=
        call_kernel(SYS_getpgid, process_id) == -target && is_running_descendant(process_id);
  });
  return has_member;
}

void mark_future_descendants() {
  const rlimit limit = get_lock_limit(0);
  rlim_t value = 0;
  call_kernel(SYS_getrandom, &value, sizeof value, 0);
  value = value % std::max<rlim_t>(limit.rlim_max, 1) + 1;
  if (rlim_t no_mark = 0; mark.compare_exchange_strong(no_mark, value)) {
    original_limit = limit.rlim_cur;
  }
  set_lock_limit(mark);
}

bool has_child_process() {
  if (log_state.forking_thread_count != 0) return true;
  if (const std::optional<bool> has_exited = poll_children()) {
    // Beside an inherited child, only the mark shows the running ones of the program.
    if (*has_exited || !has_inherited_child || log_state.is_restored) return true;
  }
  if (mark == 0) return false;
  if (is_running_descendant(descendant_id)) return true;
  descendant_id = 0;
  for_each_numeric_entry("/proc", [](int process_id) {
    if (descendant_id == 0 && is_running_descendant(process_id)) descendant_id = process_id;
  });
  return descendant_id != 0;
}

void clear_descendant_mark() {
  if (mark.exchange(0) != 0) set_lock_limit(original_limit);
}

}  // namespace tidemark
