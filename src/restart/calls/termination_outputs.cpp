#include "restart/calls/termination_outputs.h"

#include "restart/calls/deferred_signals.h"
#include "restart/calls/descriptor_table.h"
#include "restart/calls/live_calls.h"
#include "restart/calls/replayed_calls.h"
#include "restart/calls/unlogged_inputs.h"
#include "restart/calls/write_run.h"

namespace tidemark {
namespace {

constexpr size_t kMaxOutputSizeBytes = size_t{64} << 10;

constinit std::atomic<bool> has_termination = false;
constinit thread_local bool is_in_output [[gnu::tls_model("initial-exec")]] = false;

// Returns null if a record other than a hint comes first.
const CallRecord* find_next_output() {
  for (CallRecordReader reader = log_state.reader;
       !reader.is_at_end() && reader.peek_record()->kind == CallRecordKind::hint;
       reader.consume_record()) {
    if (reader.peek_record()->number == kTerminationOutputNumber) return reader.peek_record();
  }
  return nullptr;
}

}  // namespace

void set_terminating(bool is_terminating) { has_termination = is_terminating; }

bool is_in_termination_output() { return is_in_output; }

long record_call_with_termination_output(const Call& call) {
  // The worker must learn of each output that may depend on the signal.
  if (has_termination) end_write_run();
  if (!has_termination || call.number != SYS_write ||
      call.get_buffer_size() > kMaxOutputSizeBytes ||
      get_descriptor_status(call.get_descriptor()).stream <= STDIN_FILENO) {
    return record_call(call);
  }
  append_record({.number = kTerminationOutputNumber,
                 .kind = CallRecordKind::hint,
                 .descriptor = static_cast<int16_t>(call.get_descriptor()),
                 .data_size = call.get_buffer_size(),
                 .checksum = call.compute_checksum()},
                call.get_segments());
  is_in_output = true;
  const long result = record_call(call);
  is_in_output = false;
  return result;
}

void repeat_termination_outputs(const Call* next_call) {
  if (log_state.is_detached || !is_replaying()) return;
  while (const CallRecord* output = find_next_output()) {
    if (next_call != nullptr && next_call->number == SYS_write &&
        next_call->compute_checksum() == output->checksum) {
      return;
    }
    const Call call(*find_call_description(SYS_write),
                    {output->descriptor, reinterpret_cast<long>(output->get_data()),
                     static_cast<long>(output->data_size)});
    // This consumes the hints.
    check_unlogged_inputs(call);
    replay_call(call);
  }
}

void repeat_termination_outputs_before_commit() {
  if (!is_recorded_thread || !is_log_active()) return;
  repeat_termination_outputs(nullptr);
  release_signals_after_replay();
}

}  // namespace tidemark
