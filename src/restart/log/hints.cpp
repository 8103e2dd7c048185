#include "restart/log/hints.h"

#include "restart/log/expected_record.h"
#include "restart/log/write_run.h"

namespace tidemark {
namespace {

// A loop that polls getrusage() or maps memory must not fill the log.
constexpr size_t kMaxHintCountPerInterval = size_t{1} << 18;

}  // namespace

long log_library_value(std::string_view label, long value, std::span<char> text) {
  return run_hint(kQueryNumber, std::hash<std::string_view>()(label), "a query of the library",
                  {text.data(), text.size()}, [&] { return value; });
}

std::optional<int> take_acquire_status(uint64_t lock_id) {
  if (!is_recorded_thread || !is_log_active()) return std::nullopt;
  const CallRecord* record = take_hint(kAcquireNumber, lock_id, "an acquire with a timeout");
  return record != nullptr ? std::optional(static_cast<int>(record->result)) : std::nullopt;
}

void append_acquire_status(uint64_t lock_id, int status) {
  if (is_recorded_thread) append_hint(kAcquireNumber, lock_id, status, {});
}

const CallRecord* take_hint(int number, uint64_t checksum, const char* name) {
  write_run.end_run();
  const CallRecord* record = requires_hints()
                                 ? &expect_record(CallRecordKind::hint, number, checksum, name)
                                 : log_state.reader.seek_hint(number, checksum);
  if (record != nullptr) log_state.reader.consume_record();
  return record;
}

bool requires_hints() { return log_state.is_detached && log_state.options.is_strict; }

void skip_optional_hints() {
  if (!requires_hints()) log_state.reader.skip_hints();
}

void append_hint(int number, uint64_t checksum, long result, const iovec& data) {
  if (is_replaying()) return;
  // The input log has a record of each acquire anyway, and CoarseClocks bounds the readings.
  const bool is_exempt = number == kAcquireNumber || number == kCoarseClockNumber ||
                         (number == SYS_clock_gettime && static_cast<int64_t>(checksum) >= 0);
  if (!is_exempt && ++log_state.hint_count >= kMaxHintCountPerInterval) {
    if (log_state.hint_count == kMaxHintCountPerInterval) {
      require_commit_checkpoint(
          FixedMessage("the program made {} queries in one interval", kMaxHintCountPerInterval));
    }
    log_state.has_dropped_hint |= data.iov_len != 0;
    return;
  }
  append_record({.number = static_cast<uint16_t>(number),
                 .kind = CallRecordKind::hint,
                 .data_size = data.iov_len,
                 .checksum = checksum,
                 .result = result},
                {&data, 1});
}

void handle_unrecorded_hint(const char* name) {
  // Threads may read a clock in a tight loop.
  if (log_state.has_new_event && log_state.unreproducible_reason.is_set()) return;
  require_commit_checkpoint(FixedMessage("a second thread called {}", name));
}

}  // namespace tidemark
