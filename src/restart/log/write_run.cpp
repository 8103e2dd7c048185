#include "restart/log/write_run.h"

namespace tidemark {

void WriteRun::add_record(const CallRecord& record, bool is_repetition) {
  is_repeated_ = is_repetition || (is_repeated_ && is_next_write(record));
  end_offset_ = record.offset + record.result;
  descriptor_ = record.extends_file && record.result > 0 ? record.descriptor : -1;
}

bool WriteRun::is_next_write(const CallRecord& record) const {
  return record.effect == Effect::write && record.offset >= 0 && record.descriptor == descriptor_ &&
         record.offset == end_offset_;
}

}  // namespace tidemark
