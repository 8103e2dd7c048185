#include "restart/dispatch/interval_checkpoints.h"

#include <algorithm>
#include <cstdlib>

#include "restart/descriptors/descriptor_table.h"
#include "restart/dispatch/hashed_reads.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/log/write_run.h"
#include "restart/process/interface.h"
#include "restart/signals/handler_scope.h"
#include "restart/threads/thread_checks.h"

namespace tidemark {
namespace {

using std::chrono::nanoseconds;
using namespace std::chrono_literals;

nanoseconds read_kernel_clock(clockid_t clock) {
  timespec time{};
  call_kernel(SYS_clock_gettime, clock, &time);
  return std::chrono::seconds(time.tv_sec) + nanoseconds(time.tv_nsec);
}

// A token bucket. A thread that never blocks precedes each output with an event, so a file of a
// million writes would otherwise take a million checkpoints.
class TimeBudget {
 public:
  // Calls `operation` unless the budget is exhausted.
  void run_if_available(const auto& operation) {
    const nanoseconds start_time = read_kernel_clock(CLOCK_MONOTONIC);
    const nanoseconds idle_time = start_time - std::exchange(update_time_, start_time);
    // The clock of a restored process has another origin.
    credit_ = std::exchange(restore_count_, log_state.restore_count) != log_state.restore_count
                  ? kMaxCredit
                  : std::min(credit_ + idle_time / kRefillDivisor, kMaxCredit);
    if (credit_ <= 0ns) return;
    const nanoseconds start_cpu_time = read_kernel_clock(CLOCK_THREAD_CPUTIME_ID);
    operation();
    if (restore_count_ != log_state.restore_count) return;
    update_time_ = read_kernel_clock(CLOCK_MONOTONIC);
    // A recovery of the job may have delayed the operation.
    const nanoseconds cpu_time = read_kernel_clock(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
    credit_ -= std::min<nanoseconds>(update_time_ - start_time, 1s + kMaxWaitFactor * cpu_time);
  }

 private:
  static constexpr nanoseconds kMaxCredit = 5s;
  static constexpr int kRefillDivisor = 10;
  static constexpr int kMaxWaitFactor = 8;

  nanoseconds credit_ = kMaxCredit;
  nanoseconds update_time_{};
  uint64_t restore_count_ = 0;
};

constinit TimeBudget budget;
// The destructors of the libraries follow, after which the OpenMP runtime must not be called.
constinit bool is_exiting = false;

bool has_event_before_output(const Call& output) {
  const LibraryScope scope;
  check_threads_before_output();
  check_changed_inputs(output);
  return log_state.has_new_event || may_destroy_hashed_input(output);
}

bool take_checkpoint_if(const auto& is_needed) {
  // A handler may have interrupted malloc(), which a restored process needs for its threads.
  if (log_state.options.take_interval_checkpoint == nullptr || is_replaying() || is_exiting ||
      is_in_signal_handler() || log_state.process_id != get_real_process_id()) {
    return false;
  }
  bool has_checkpoint = false;
  budget.run_if_available([&] {
    if (!is_needed()) return;
    write_run.end_run();
    has_checkpoint = log_state.options.take_interval_checkpoint();
  });
  if (has_checkpoint) clear_hashed_inputs();
  return has_checkpoint;
}

bool has_finished_subprocess() {
  const LibraryScope scope;
  return !has_child_process();
}

}  // namespace

void prepare_interval_checkpoints() {
  // Without the handler, the final flush of stdio takes a checkpoint too.
  std::ignore = std::atexit([] { is_exiting = true; });
}

bool take_checkpoint_before_output(const Call& output) {
  if (!is_log_active()) return take_checkpoint_after_subprocess();
  return take_checkpoint_if([&] {
    return (has_event_before_output(output) || log_state.options.needs_first_checkpoint()) &&
           get_descriptor_status(output.get_descriptor()).kind != DescriptorKind::device;
  });
}

bool take_checkpoint_after_subprocess() {
  return is_log_stopped_for_subprocess() && take_checkpoint_if(has_finished_subprocess);
}

}  // namespace tidemark
