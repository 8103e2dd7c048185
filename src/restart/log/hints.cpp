#include "restart/log/hints.h"

#include <sys/mman.h>

#include "restart/descriptors/write_run.h"
#include "restart/dispatch/call_log.h"
#include "restart/dispatch/replayed_calls.h"
#include "restart/files/mapped_files.h"
#include "restart/files/termination_outputs.h"
#include "restart/process/translated_calls.h"

namespace tidemark {
namespace {

// A loop that polls a clock must not fill the log.
constexpr size_t kMaxHintCountPerInterval = size_t{1} << 18;

bool requires_hints() { return log_state.is_detached && log_state.options.is_strict; }

// Both return an error if the recorded `address` is occupied.
long map_at_address(Call call, long address) {
  if ((call.arguments[3] & (MAP_FIXED | MAP_FIXED_NOREPLACE)) == 0) {
    call.arguments[0] = address;
    call.arguments[3] |= MAP_FIXED_NOREPLACE;
  }
  return call.execute_call();
}

long remap_at_address(const Call& call, long address) {
  const auto [old_address, old_size, new_size, flags, new_address, unused] = call.arguments;
  if ((flags & MREMAP_FIXED) != 0) return call.execute_call();
  if (address == old_address) return call_kernel(SYS_mremap, old_address, old_size, new_size, 0);
  const long reservation = call_kernel(SYS_mmap, address, new_size, PROT_NONE,
                                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  if (reservation < 0) return reservation;
  return call_kernel(SYS_mremap, old_address, old_size, new_size, flags | MREMAP_FIXED, address);
}

long map_memory(const Call& call) {
  const bool is_remap = call.number == SYS_mremap;
  if (!is_recorded_thread || !is_log_active()) return call.execute_call();
  const RecordingScope scope;
  const uint64_t size = call.arguments[is_remap ? 2 : 1];
  if (const CallRecord* record = take_hint(call.number, size, call.name)) {
    if (record->result < 0) return record->result;
    const long result =
        is_remap ? remap_at_address(call, record->result) : map_at_address(call, record->result);
    if (result >= 0) return result;
    const long other_result = requires_hints() ? result : call.execute_call();
    if (other_result < 0) {
      fail_replay(FixedMessage("the replay cannot map {} bytes at {:#x}: {}", size, record->result,
                               std::strerror(static_cast<int>(-other_result))));
    }
    return other_result;
  }
  const long result = call.execute_call();
  append_hint(call.number, size, result, {});
  return result;
}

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
  end_write_run();
  skip_termination_handlers();
  const CallRecord* record = requires_hints()
                                 ? &expect_record(CallRecordKind::hint, number, checksum, name)
                                 : log_state.reader.seek_hint(number, checksum);
  if (record != nullptr) log_state.reader.consume_record();
  return record;
}

void skip_optional_hints() {
  if (!requires_hints()) log_state.reader.skip_hints();
}

void append_hint(int number, uint64_t checksum, long result, const iovec& data) {
  if (is_replaying()) return;
  // The input log has a record of each acquire anyway.
  if (number != kAcquireNumber && ++log_state.hint_count >= kMaxHintCountPerInterval) {
    if (log_state.hint_count == kMaxHintCountPerInterval) {
      note_unreproducible_event(FixedMessage("the program read clocks {} times in one interval",
                                             kMaxHintCountPerInterval));
    }
    return;
  }
  append_record({.number = static_cast<uint16_t>(number),
                 .kind = CallRecordKind::hint,
                 .data_size = data.iov_len,
                 .checksum = checksum,
                 .result = result},
                {&data, 1});
}

void note_unrecorded_hint(const char* name) {
  // Threads may read a clock in a tight loop.
  if (log_state.is_commit_checkpoint_required && log_state.unreproducible_reason.is_set()) return;
  note_unreproducible_event(FixedMessage("a second thread called {}", name));
}

long run_hint_call(const Call& call) {
  return run_hint(call.number, call.compute_checksum(), call.name, call.get_segments().front(),
                  [&] { return execute_translated_call(call.number, call.arguments); });
}

long run_memory_call(Call call) {
  const int copy = call.number == SYS_mmap ? prepare_mapping(call) : -1;
  if (copy < 0) return map_memory(call);
  call.arguments[4] = copy;
  const long result = map_memory(call);
  call_kernel(SYS_close, copy);
  return result;
}

}  // namespace tidemark
