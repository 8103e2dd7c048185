#include "channel/before_image_area.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <utility>

namespace tidemark {
namespace {

constexpr size_t kRecordsPerChunk = kChunkSize / sizeof(BeforeImageRecord);
constexpr size_t kSlotOffset = (kBlockCount / kRecordsPerChunk + 1) * kChunkSize;
constexpr size_t kAreaSize = kSlotOffset + kAddressSpaceSize;
constexpr size_t kFileSize = kAddressSpaceSize + kAreaSize;

bool is_unlimited(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY;
}

}  // namespace

bool BeforeImageArea::extend_file(int descriptor) {
  return is_unlimited(RLIMIT_FSIZE) && is_unlimited(RLIMIT_AS) &&
         ::ftruncate(descriptor, kFileSize) == 0;
}

bool BeforeImageArea::is_in_file(int descriptor) {
  struct stat status {};
  return ::fstat(descriptor, &status) == 0 && std::cmp_equal(status.st_size, kFileSize);
}

BeforeImageArea::BeforeImageArea(int descriptor, int protection)
    : descriptor_(descriptor),
      mapping_({.chunk_count = kAreaSize / kChunkSize,
                .protection = protection,
                .descriptor = descriptor,
                .file_offset = kAddressSpaceSize}) {}

BeforeImageRecord& BeforeImageArea::get_record(BlockId block) const {
  std::byte* chunk = mapping_.get_chunk(to_index(block) / kRecordsPerChunk);
  return reinterpret_cast<BeforeImageRecord*>(chunk)[to_index(block) % kRecordsPerChunk];
}

std::byte* BeforeImageArea::get_slot(size_t slot) const {
  return mapping_.get_address(kSlotOffset + slot * kPageSize);
}

void BeforeImageArea::free_slots(size_t first_slot, size_t end_slot) const {
  punch_hole(descriptor_, kAddressSpaceSize + kSlotOffset + first_slot * kPageSize,
             (end_slot - first_slot) * kPageSize);
}

}  // namespace tidemark
