// Values that a replay takes from the log when it has them: clock readings, resource usage and the
// addresses of mappings. Only a detached replay in strict mode requires each of them.
#pragma once

#include <cstring>

#include "restart/log/call.h"
#include "restart/log/log_state.h"

namespace tidemark {

// Whether the replay fails without the record of a hint.
bool requires_hints();
// Consumes and returns the record of this call, or returns null if the call must execute.
const CallRecord* take_hint(int number, uint64_t checksum, const char* name);
// Precedes the replay of a call or a commit.
void skip_optional_hints();
void append_hint(int number, uint64_t checksum, long result, const iovec& data);

// For another thread than the initial one, or a signal handler.
void handle_unrecorded_hint(const char* name);

// Returns the result of `execute()`, which fills `buffer`, or the recorded one. Any thread may
// call it.
template <class Function>
long run_hint(int number, uint64_t checksum, const char* name, const iovec& buffer,
              Function&& execute) {
  if (!is_application_code() || !is_log_active()) return execute();
  if (!is_recorded_thread) return handle_unrecorded_hint(name), execute();
  const RecordingScope scope;
  if (const CallRecord* record = take_hint(number, checksum, name)) {
    if (record->data_size != 0) std::memcpy(buffer.iov_base, record->get_data(), record->data_size);
    return record->result;
  }
  const long result = execute();
  append_hint(number, checksum, result, result < 0 ? iovec{} : buffer);
  return result;
}

}  // namespace tidemark
