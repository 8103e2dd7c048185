#include "restart/dispatch/ordered_outputs.h"

#include <algorithm>
#include <memory>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/last_write.h"
#include "restart/dispatch/live_calls.h"
#include "restart/openmp/turn_order.h"
#include "restart/signals/handler_scope.h"

namespace tidemark {
namespace {

enum class Writer { none, initial_thread, other_thread };

constexpr timespec kPollInterval{0, 1'000'000};
// The initial thread's output may wait for the calling thread, as the opening of a FIFO does.
constexpr int kMaxPollCount = 5000;

constinit std::atomic<Writer> writer = Writer::none;
// The loaded records, of which the last `remaining_count` are not repeated yet. Never destroyed.
constinit const std::vector<CallRecord>* loaded_records = nullptr;
constinit std::atomic<size_t> remaining_count = 0;

std::span<const CallRecord> get_remaining_records() {
  return remaining_count == 0 ? std::span<const CallRecord>()
                              : std::span(*loaded_records).last(remaining_count);
}

bool wait_for_initial_thread() {
  const JobWaitScope wait;
  for (int count = 0; count < kMaxPollCount; ++count) {
    // A new write must follow the outputs that the log has.
    const bool is_next = remaining_count != 0 || !log_state.reader.has_remaining_output();
    if (Writer expected = Writer::none;
        is_next && writer.compare_exchange_strong(expected, Writer::other_thread)) {
      return true;
    }
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  }
  return false;
}

void repeat_record(const Call& call, const CallRecord& record) {
  const CallRecord& logged = get_remaining_records().front();
  if (logged.stream != record.stream || logged.offset != record.offset ||
      logged.checksum != record.checksum) {
    report_divergence(
        FixedMessage("{} on descriptor {} of an OpenMP thread has other data than in the log",
                     call.name, call.get_descriptor()));
  }
  --remaining_count;
}

}  // namespace

std::optional<long> try_run_ordered_output(const Call& call) {
  const int descriptor = call.get_descriptor();
  if (call.effect != Effect::write || !is_in_ordered_critical_section() || is_in_signal_handler() ||
      !is_log_active() || log_state.is_detached || !log_state.reader.is_in_tail() ||
      (remaining_count == 0 && log_state.has_new_event) ||
      (descriptor != STDOUT_FILENO && descriptor != STDERR_FILENO) ||
      get_descriptor_status(descriptor).stream != descriptor || !wait_for_initial_thread()) {
    return std::nullopt;
  }
  // Cancellation unwinds this function.
  const std::unique_ptr<std::atomic<Writer>, void (*)(std::atomic<Writer>*)> guard(
      &writer, [](std::atomic<Writer>* owner) { *owner = Writer::none; });
  require_commit_checkpoint(FixedMessage("an OpenMP thread called {}", call.name),
                            /*is_repeatable=*/true);
  const CallRecord record{.number = kOrderedOutputNumber,
                          .kind = CallRecordKind::hint,
                          .stream = static_cast<int8_t>(descriptor),
                          .checksum = call.compute_checksum(),
                          .offset = static_cast<int64_t>(log_state.stream_offsets[descriptor])};
  if (remaining_count != 0) {
    repeat_record(call, record);
  } else {
    append_record(record);
    replicate_synced_records();
  }
  const long result = call.execute_call();
  count_stream_bytes(call, descriptor, result);
  return result;
}

bool has_open_ordered_output() { return writer == Writer::other_thread || remaining_count != 0; }

InitialOutputScope::InitialOutputScope(const Call& output) {
  // A signal handler may have left the previous scope with longjmp().
  for (Writer expected = Writer::none;
       !writer.compare_exchange_strong(expected, Writer::initial_thread) &&
       expected == Writer::other_thread;
       expected = Writer::none) {
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  }
  if (remaining_count == 0 || output.effect != Effect::write) return;
  // The node would drop these bytes as a repetition of the other thread's.
  const int stream = get_descriptor_status(output.get_descriptor()).stream;
  const auto is_overtaken = [stream](const CallRecord& record) {
    return record.stream == stream &&
           std::cmp_less_equal(record.offset, log_state.stream_offsets[stream].load());
  };
  if (std::ranges::any_of(get_remaining_records(), is_overtaken)) check_ordered_outputs_repeated();
}

InitialOutputScope::~InitialOutputScope() { writer = Writer::none; }

void load_ordered_outputs() {
  auto* const records = new std::vector<CallRecord>;
  for (const CallRecord* record : log_state.reader.list_hints(kOrderedOutputNumber))
    records->push_back(*record);
  delete std::exchange(loaded_records, records);
  remaining_count = records->size();
}

void check_ordered_outputs_repeated() {
  if (remaining_count != 0)
    report_divergence(FixedMessage("an OpenMP thread omits an output that the log has"));
}

}  // namespace tidemark
