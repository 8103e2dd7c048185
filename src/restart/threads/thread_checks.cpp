#include "restart/threads/thread_checks.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <vector>

#include "common/checkpoint_causes.h"
#include "restart/log/log_state.h"
#include "restart/log/wakeup_deferral.h"
#include "restart/openmp/interface.h"
#include "restart/openmp/parallel_regions.h"
#include "restart/system/proc_files.h"
#include "restart/threads/interface.h"
#include "restart/threads/thread_progress.h"

namespace tidemark {
namespace {

using Clock = std::chrono::steady_clock;

// A released thread needs a processor before it can block again.
constexpr std::chrono::milliseconds kReleaseTimeout{2000};
// The threads of OpenMP and BLAS spin for a while before they block.
constexpr std::chrono::milliseconds kSpinTimeout{100};
constexpr timespec kPollInterval{0, 100'000};

struct IdleThread {
  int id = 0;
  ThreadProgress progress;
  // The line of /proc/PID/task/TID/syscall, with the arguments and the stack pointer.
  std::string blocking_call;
};

// The other threads at the last inspection. Never destroyed.
constinit std::vector<IdleThread>* idle_threads = nullptr;
constinit std::atomic<bool> were_threads_idle = false;
// Whether that inspection has omitted the threads of the OpenMP pool.
constinit bool was_pool_omitted = false;
constinit std::atomic<long> monitored_wait_count = 0;
// Whether a MonitoredWait has ended since inspect_threads_before_checkpoint().
constinit std::atomic<bool> has_wakeup = false;

// The result of the last inspection in interrupt_idle_initial_thread(), if all threads were idle.
// Never destroyed.
constinit std::vector<IdleThread>* interrupted_threads = nullptr;
// Whether the initial thread has once stayed busy for all of kReleaseTimeout.
constinit bool has_exceeded_release_timeout = false;

std::string read_blocking_call(int thread_id) {
  std::string call;
  for_each_line(FixedMessage("/proc/self/task/{}/syscall", thread_id).get_text(),
                [&](std::string_view line) { call = line; });
  return call;
}

// A library thread can end a wait on the library's own futexes.
bool is_untimed_futex_call(std::string_view call) {
  if (parse_integer<int>(take_word(call)) != SYS_futex) return false;
  std::array<uintptr_t, 4> arguments{};
  for (uintptr_t& argument : arguments) argument = parse_integer(take_word(call).substr(2), 16);
  return !kLibraryHeapRange.contains(arguments[0]) && arguments[3] == 0;
}

// A thread inside a MonitoredWait makes no untimed futex call, except in a signal handler, which is
// an event. So equal counts imply that each other call belongs to one.
bool are_calls_idle() {
  return faulting_thread_count == 0 &&
         std::ssize(*idle_threads) - monitored_wait_count ==
             std::ranges::count_if(*idle_threads, is_untimed_futex_call,
                                   &IdleThread::blocking_call);
}

// Just after a wake-up, /proc/PID/task/TID/syscall still shows the wait, unlike this state.
bool is_sleeping(const IdleThread& thread) {
  bool is_sleeping = false;
  for_each_line(FixedMessage("/proc/self/task/{}/stat", thread.id).get_text(),
                [&](std::string_view line) {
                  is_sleeping = line.substr(line.rfind(')') + 1).starts_with(" S");
                });
  return is_sleeping;
}

// A woken thread makes no progress until it has a processor. If no thread has run during the two
// passes, all were blocked at once, and none can wake another.
bool are_threads_unchanged() {
  return std::ranges::all_of(*idle_threads, is_sleeping) &&
         std::ranges::all_of(*idle_threads, [](const IdleThread& thread) {
           return read_thread_progress(thread.id).has_not_run_since(thread.progress);
         });
}

std::vector<int> list_other_threads() {
  std::vector<int> thread_ids;
  const std::vector<int> library_ids = get_library_thread_ids();
  for_each_numeric_entry("/proc/self/task", [&](int id) {
    if (id != get_real_thread_id() && std::ranges::count(library_ids, id) == 0 &&
        !(was_pool_omitted && is_pool_thread(id))) {
      thread_ids.push_back(id);
    }
  });
  return thread_ids;
}

// Returns whether all other threads are idle.
bool inspect_threads() {
  if (idle_threads == nullptr) idle_threads = new std::vector<IdleThread>;
  idle_threads->clear();
  was_pool_omitted = is_pool_quiescent();
  const std::vector<int> thread_ids = list_other_threads();
  for (const int id : thread_ids) {
    idle_threads->push_back({id, read_thread_progress(id), read_blocking_call(id)});
  }
  // A thread may have started another one before it blocked.
  return were_threads_idle =
             are_calls_idle() && are_threads_unchanged() && list_other_threads() == thread_ids;
}

// `blocks_faults`: the caller holds a mutex of the fault handler, so a thread in it stays there.
bool wait_for_idle_threads(Clock::time_point deadline, bool blocks_faults = false) {
  while (!inspect_threads()) {
    if (Clock::now() >= deadline || (blocks_faults && faulting_thread_count != 0)) return false;
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  }
  return true;
}

std::multiset<std::string> get_blocking_calls() {
  std::multiset<std::string> calls;
  for (const IdleThread& thread : *idle_threads) calls.insert(thread.blocking_call);
  return calls;
}

FixedMessage describe_thread_activity() {
  const char* error = get_installation_error();
  return error == nullptr ? FixedMessage("a second thread of the program has run")
                          : FixedMessage("{}{}", kUnorderedThreadsPrefix, error);
}

void record_thread_activity() {
  were_threads_idle = false;
  // This also ends the timestamp trap, which a new thread would inherit.
  disable_page_rebuild(describe_thread_activity());
}

void record_wakeup() {
  require_commit_checkpoint(FixedMessage("a second thread has finished a sleep or a wait"));
}

}  // namespace

MonitoredWait::MonitoredWait() { ++monitored_wait_count; }
MonitoredWait::~MonitoredWait() { --monitored_wait_count; }

bool MonitoredWait::try_wakeup() {
  if (log_state.is_detached) return false;
  has_wakeup = true;
  // Either a concurrent commit sees this event, or this thread sees that commit's deferral.
  record_wakeup();
  return !are_wakeups_deferred;
}

void prepare_threads(bool is_openmp_ordered, unsigned core_count) {
  // After a checkpoint, an inspection would hide that a thread has run.
  const bool were_idle = is_recorded_thread && !log_state.has_started && inspect_threads();
  prepare_openmp_runtime(is_openmp_ordered, core_count);
  if (were_idle) wait_for_idle_threads(Clock::now() + kReleaseTimeout);
}

void inspect_threads_before_checkpoint() {
  has_wakeup = false;
  inspect_threads();
}

void start_thread_checks() {
  // The checkpoint may have cleared the event before the thread ran.
  if (has_wakeup) record_wakeup();
  if (!were_threads_idle) return record_thread_activity();
  if (idle_threads->empty()) return;
  // The suspension has made the threads run. Only a signal handler can have run any other code.
  const std::multiset<std::string> blocking_calls = get_blocking_calls();
  if (!wait_for_idle_threads(Clock::now() + kReleaseTimeout, /*blocks_faults=*/true) ||
      get_blocking_calls() != blocking_calls) {
    record_thread_activity();
  }
}

void interrupt_idle_initial_thread(bool may_wait, bool (*try_interrupt)()) {
  const auto deadline =
      Clock::now() + (has_exceeded_release_timeout ? kSpinTimeout : kReleaseTimeout);
  if (interrupted_threads == nullptr) interrupted_threads = new std::vector<IdleThread>;
  do {
    if (is_initial_thread_in_barrier() ||
        is_untimed_futex_call(read_blocking_call(log_state.process_id))) {
      // The inspection must not hide that a thread has run, because the checkpoint may be omitted.
      const bool has_activity = detect_thread_activity();
      *interrupted_threads = inspect_threads() ? *idle_threads : std::vector<IdleThread>();
      if (has_activity) were_threads_idle = false;
      if (try_interrupt()) return;
    }
    if (!may_wait) return;
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  } while (Clock::now() < deadline);
  has_exceeded_release_timeout = true;
}

void restart_thread_checks() {
  *idle_threads = *interrupted_threads;
  were_threads_idle = !idle_threads->empty();
  start_thread_checks();
}

void record_thread_start() {
  if (!record_possible_pool_thread()) record_thread_activity();
}

bool detect_thread_activity() {
  if (was_pool_omitted && !is_pool_quiescent()) were_threads_idle = false;
  if (were_threads_idle && are_threads_unchanged()) return false;
  record_thread_activity();
  return true;
}

void check_threads_before_output() {
  // The team of an ordered region may run, and would count as activity.
  if (!check_pool_before_output() && !log_state.has_new_event && detect_thread_activity())
    require_commit_checkpoint(describe_thread_activity());
}

bool has_other_threads() { return !list_other_threads().empty(); }

void check_other_threads(ThreadRule rule) {
  if (!is_log_active()) return;
  check_pool(/*is_replay=*/rule == ThreadRule::replay);
  if (log_state.is_detached) return;
  if (rule == ThreadRule::replay) {
    if (detect_thread_activity()) wait_for_idle_threads(Clock::time_point::max());
    return;
  }
  if (log_state.is_commit_checkpoint_required || !detect_thread_activity()) return;
  if (rule == ThreadRule::relaxed && wait_for_idle_threads(Clock::now() + kSpinTimeout)) return;
  require_commit_checkpoint(describe_thread_activity());
}

}  // namespace tidemark
