#include "diff/record_index.h"

#include <cstring>

#include "common/check.h"
#include "diff/page_codec.h"

namespace tidemark {
namespace {

PageMask load_page_mask(std::span<const std::byte> bytes) {
  return load_unaligned<PageMask>(bytes.last(sizeof(PageMask)).data());
}

}  // namespace

void RecordIndexWriter::add_entry(unsigned index, RecordKind kind, size_t record_size) {
  TIDEMARK_CHECK(index < kPagesPerBlock && (pages_ >> index) == 0);
  entries_[record_count_++] = static_cast<uint16_t>(record_size | static_cast<size_t>(kind));
  pages_ |= get_page_bit(index);
  records_size_ += record_size;
}

size_t RecordIndexWriter::write_index(std::byte* diff_start) const {
  if (record_count_ == 0) return 0;
  const size_t size = records_size_ + get_index_size(record_count_);
  std::memcpy(diff_start + records_size_, entries_.data(), record_count_ * sizeof(uint16_t));
  store_unaligned(pages_, diff_start + size - sizeof pages_);
  return size;
}

bool RecordIndex::is_valid(std::span<const std::byte> bytes) {
  if (bytes.empty()) return true;
  if (bytes.size() < sizeof(PageMask)) return false;
  const unsigned record_count = count_pages(load_page_mask(bytes));
  size_t expected_size = get_index_size(record_count);
  if (bytes.size() < expected_size) return false;
  const RecordIndex index(bytes);
  for (unsigned ordinal = 0; ordinal < record_count; ++ordinal) {
    const size_t record_size = index.get_entry(ordinal) & kSizeBits;
    const unsigned kind = index.get_entry(ordinal) & ~kSizeBits;
    if (record_size > kMaxRecordSize || kind > static_cast<unsigned>(RecordKind::delta))
      return false;
    expected_size += record_size;
  }
  return bytes.size() == expected_size;
}

Record RecordIndex::get_record(unsigned index) const {
  const unsigned ordinal = count_pages(pages_ & get_page_range(0, index));
  const std::byte* start = records_;
  for (unsigned earlier = 0; earlier < ordinal; ++earlier) start += get_entry(earlier) & kSizeBits;
  const unsigned entry = get_entry(ordinal);
  return {static_cast<RecordKind>(entry & ~kSizeBits), {start, entry & kSizeBits}};
}

RecordIndex::RecordIndex(std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  pages_ = load_page_mask(bytes);
  records_ = bytes.data();
  entries_ = bytes.last(get_index_size(count_pages(pages_))).data();
}

}  // namespace tidemark
