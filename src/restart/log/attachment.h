// The data of a record whose call fills no buffer: what its replay must know of files and paths.
#pragma once

#include "common/fields.h"
#include "common/serialization.h"
#include "restart/log/log_state.h"

namespace tidemark {

template <class Value>
Value decode_attachment(const CallRecord& record) {
  std::optional<Value> value =
      decode_value<Value>(Bytes(nullptr, {record.get_data(), record.data_size}));
  if (!value) fail_replay(FixedMessage("the record of system call {} is malformed", record.number));
  return std::move(*value);
}

// Appends `record` with `attachment` as its data.
inline void append_record_with_attachment(CallRecord record, const Bytes& attachment) {
  record.data_size = attachment.size();
  const iovec segment{const_cast<std::byte*>(attachment.get_view().data()), attachment.size()};
  append_record(record, {&segment, 1});
}

}  // namespace tidemark
