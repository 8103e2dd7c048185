// How the call log treats each system call of x86-64 Linux.
#pragma once

#include <cstdint>
#include <span>

#include "restart/log/record.h"

namespace tidemark {

enum class Treatment : uint8_t {
  input,         // Recorded. Replay takes the result from the log.
  output,        // Likewise, and the backup has an intent before the call executes.
  hint,          // Recorded, but an attached replay may execute it instead.
  memory,        // mmap() and mremap(), whose addresses are hints.
  emulated,      // Depends on identifiers, clocks or signals that the library manages.
  copy,          // Copies between descriptors, and becomes an input and an output.
  clone,         // Creates a thread or a process.
  unreplayable,  // Leaves the rank unprotected until its next checkpoint.
};

constexpr int8_t kNoArgument = -1;
// Values of CallDescription::buffer_size for the buffer at `buffer_index`.
constexpr int16_t kSizeInNextArgument = -1;
constexpr int16_t kVectorSizeInNextArgument = -2;

struct CallDescription {
  int number = 0;
  const char* name = nullptr;
  Treatment treatment = Treatment::input;
  Effect effect = Effect::none;
  // Argument 0 is a descriptor, so the filter passes the call if that is one of the library.
  bool has_descriptor = false;
  // The path that the call creates, removes or examines. A directory descriptor precedes it unless
  // the call has only paths.
  int8_t path_index = kNoArgument;
  // The kernel reads this buffer if `effect` is write, and otherwise fills it.
  int8_t buffer_index = kNoArgument;
  int16_t buffer_size = 0;
  // A signal mask, which must not contain the library's signals.
  int8_t mask_index = kNoArgument;
};

std::span<const CallDescription> get_call_descriptions();
// Returns null for a call that is not listed. Async-signal-safe.
const CallDescription* find_call_description(long number);

}  // namespace tidemark
