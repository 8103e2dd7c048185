#include "restart/log/expected_record.h"

#include "restart/log/call_table.h"
#include "restart/log/log_state.h"

namespace tidemark {
namespace {

FixedMessage describe_record(const CallRecord* record) {
  if (record == nullptr) return FixedMessage("no further record");
  if (record->kind == CallRecordKind::commit) return FixedMessage("a commit");
  if (record->kind == CallRecordKind::unreplayable) {
    return FixedMessage("the note that {}", reinterpret_cast<const char*>(record->get_data()));
  }
  if (record->number == kQueryNumber) return FixedMessage("a query of the library");
  if (record->number == kAcquireNumber) return FixedMessage("an acquire with a timeout");
  const CallDescription* description = find_call_description(record->number);
  const char* name = description != nullptr ? description->name : "getcpu";
  return record->descriptor < 0 ? FixedMessage("{}", name)
                                : FixedMessage("{} on descriptor {}", name, record->descriptor);
}

}  // namespace

const CallRecord& expect_record(CallRecordKind kind, int number, uint64_t checksum,
                                const char* name) {
  const CallRecord* record = log_state.reader.peek_record();
  const bool is_same_call = record != nullptr && record->number == number &&
                            (record->kind == kind || (kind == CallRecordKind::call &&
                                                      record->kind == CallRecordKind::intent));
  if (!is_same_call) {
    report_divergence(FixedMessage("the program reached {}, but the log has {}", name,
                                   describe_record(record).get_text()));
  }
  if (record->checksum != checksum) {
    report_divergence(FixedMessage("{} has other {} than in the log",
                                   describe_record(record).get_text(),
                                   record->effect == Effect::write ? "data" : "arguments"));
  }
  return *record;
}

}  // namespace tidemark
