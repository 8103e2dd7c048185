// The calls that the log does not record, and what each means for a restart. A call or an argument
// without an entry is StateRule::unrestorable. See journal/decisions/process-state-allow-list.md.
#pragma once

#include <cstdint>
#include <span>

#include "restart/system/raw_system_call.h"

namespace tidemark {

enum class StateRule : uint8_t {
  // It reads the process's state, or changes state that a checkpoint restores or that affects no
  // result. The next commit takes a checkpoint.
  process_local,
  // Likewise, and each replay repeats it with the same result. The filter does not trap it.
  deterministic,
  // It changes flags or the protection of mappings, which a replay repeats and a checkpoint
  // restores.
  mapping_flag,
  // Its result depends on other processes, and it has no effect on them.
  external_input,
  // It affects other processes, or a descriptor or mapping that prevents checkpoints while it
  // exists. The rank is unprotected until its next checkpoint.
  external_effect,
  // If it succeeds, the process takes no further checkpoint.
  unrestorable,
};

struct AllowedCall {
  // That of the call, or of the value of its selector.
  const char* name = nullptr;
  int number = 0;
  StateRule rule = StateRule::unrestorable;
  // The entry applies if (arguments[selector_index] & selector_mask) == selector.
  int selector_index = 0;
  uint32_t selector_mask = 0;
  uint32_t selector = 0;
};

// The first entry that applies decides.
std::span<const AllowedCall> get_allowed_calls();
// Returns null if no entry applies. Async-signal-safe.
const AllowedCall* find_allowed_call(long number, const SystemCallArguments& arguments);
// For a call that has no CallDescription, or whose treatment is `unreplayable`. Async-signal-safe.
StateRule find_state_rule(long number, const SystemCallArguments& arguments);

}  // namespace tidemark
