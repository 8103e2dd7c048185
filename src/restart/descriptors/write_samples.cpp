#include "restart/descriptors/write_samples.h"

#include <cstring>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_locks.h"
#include "restart/descriptors/file_repair.h"

namespace tidemark {
namespace {

struct WriteSample {
  int64_t offset = 0;
  size_t size = 0;
  std::array<std::byte, 64> bytes{};
  bool is_check_requested = false;
};

constinit std::array<WriteSample, kFirstLibraryDescriptor> samples;
constinit bool is_check_requested = false;

bool has_sample(int descriptor) {
  WriteSample& sample = samples[descriptor];
  const iovec segment{sample.bytes.data(), sample.size};
  return has_equal_bytes(descriptor, {&segment, 1}, sample.size, sample.offset);
}

}  // namespace

void update_write_sample(const Call& call, const CallRecord& record) {
  const bool is_intent = record.kind == CallRecordKind::intent;
  if ((call.effect == Effect::open || call.effect == Effect::duplicate) && !is_intent &&
      is_application_descriptor(record.result)) {
    samples[record.result].size = 0;
  }
  if (!is_application_descriptor(call.get_descriptor())) return;
  WriteSample& sample = samples[call.get_descriptor()];
  if (call.effect == Effect::close) sample = {};
  if (call.effect == Effect::resize) sample.size = 0;
  if (call.effect != Effect::write || record.offset < 0) return;
  if (is_intent) {
    // It may have overwritten the sample.
    if (std::cmp_less(record.offset, sample.offset + sample.size)) sample.size = 0;
  } else if (record.result > 0) {
    const iovec& segment = call.get_segments().front();
    sample.offset = record.offset;
    sample.size =
        std::min({segment.iov_len, static_cast<size_t>(record.result), sample.bytes.size()});
    if (sample.size != 0) std::memcpy(sample.bytes.data(), segment.iov_base, sample.size);
  }
}

void drop_outdated_sample(int descriptor, const FileLocation& location) {
  if (location.mount_id == 0) return;
  // Reading would release the process's record locks.
  if ((!is_readable(descriptor) && has_process_lock(descriptor)) || !has_sample(descriptor)) {
    samples[descriptor].size = 0;
  }
}

void request_sample_check(int descriptor, const FileLocation& location) {
  if (location.mount_id == 0 || !location.is_open_for_writing ||
      location.mount_id == locate_file(descriptor).mount_id) {
    return;
  }
  samples[descriptor].is_check_requested = is_check_requested = true;
}

void check_write_samples() {
  if (!std::exchange(is_check_requested, false)) return;
  for (int descriptor = 0; descriptor < kFirstLibraryDescriptor; ++descriptor) {
    WriteSample& sample = samples[descriptor];
    if (std::exchange(sample.is_check_requested, false) && !has_sample(descriptor)) {
      fail_replay(FixedMessage("the open file {} was replaced or overwritten at offset {}",
                               get_descriptor_path(descriptor).get_text(), sample.offset));
    }
  }
}

}  // namespace tidemark
