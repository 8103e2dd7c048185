#include "restart/files/logged_contents.h"

#include <algorithm>

#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/last_write.h"
#include "restart/log/log_state.h"

namespace tidemark {

size_t get_max_contents_size() {
  constexpr size_t kBufferSizeDivisor = 16;
  return log_state.options.max_pending_size_bytes / kBufferSizeDivisor;
}

uint64_t log_file_contents(std::span<const std::byte> contents, int64_t offset) {
  const size_t max_size = get_max_contents_size();
  uint64_t record_size = 0;
  for (size_t index = 0; index < contents.size() && is_log_active(); index += max_size) {
    if (index != 0) replicate_synced_records();
    const CallRecord record{.number = kFileContentsNumber,
                            .kind = CallRecordKind::hint,
                            .data_size = std::min(contents.size() - index, max_size),
                            .offset = offset + static_cast<int64_t>(index)};
    const iovec segment{const_cast<std::byte*>(contents.data()) + index, record.data_size};
    append_record(record, {&segment, 1});
    record_size += record.get_total_size();
  }
  return record_size;
}

long write_logged_contents(int descriptor, const ContentsRecords& records, int64_t begin,
                           int64_t end) {
  for (const CallRecord* record : records) {
    const int64_t offset = std::max(begin, record->offset);
    const int64_t size =
        std::min(end, record->offset + static_cast<int64_t>(record->data_size)) - offset;
    if (size <= 0) continue;
    const iovec segment{const_cast<std::byte*>(record->get_data()) + (offset - record->offset),
                        static_cast<size_t>(size)};
    const long result = write_segments(descriptor, {&segment, 1}, segment.iov_len, offset);
    if (result < 0) return result;
  }
  return 0;
}

}  // namespace tidemark
