#include "restart/log/unrestorable_state.h"

namespace tidemark {

void UnrestorableState::record_reason(const FixedMessage& reason) {
  if (!is_child_process()) reason_.set_reason(reason);
}

std::optional<std::string> UnrestorableState::find_reason() const {
  // A call records its reason before it ends.
  const bool has_running_call = running_call_count_ != 0;
  if (auto reason = reason_.get_reason()) return reason;
  if (has_running_call) return "a thread is in a system call whose effect no restart restores";
  return std::nullopt;
}

bool UnrestorableState::is_child_process() {
  return log_state.process_id != 0 && get_real_process_id() != log_state.process_id;
}

FixedMessage describe_unrestorable_call(long number, const SystemCallArguments& arguments) {
  return FixedMessage(
      "the program made system call {} ({:#x}, {:#x}, {:#x}), whose effect no restart restores",
      number, arguments[0], arguments[1], arguments[2]);
}

}  // namespace tidemark
