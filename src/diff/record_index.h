// The index that ends the bytes of a BlockDiff. The layout of those bytes is
//
//   the records, in ascending page order
//   one uint16_t entry per record: its size, with its RecordKind in the top two bits
//   the PageMask of the pages that have a record
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "common/pages.h"
#include "diff/unaligned.h"

namespace tidemark {

enum class RecordKind : uint16_t { masked = 0, checked = 0x4000, delta = 0x8000 };

struct Record {
  RecordKind kind;
  std::span<const std::byte> bytes;
};

constexpr size_t get_index_size(size_t record_count) {
  return record_count * sizeof(uint16_t) + sizeof(PageMask);
}

class RecordIndexWriter {
 public:
  // Requires that `index` exceeds that of every earlier call.
  void add_entry(unsigned index, RecordKind kind, size_t record_size);
  PageMask get_pages() const { return pages_; }
  // The total size of the records so far, which is the offset of the next one.
  size_t get_records_size() const { return records_size_; }
  // Writes the index after the records, which start at `diff_start`. Returns the size of both.
  size_t write_index(std::byte* diff_start) const;

 private:
  PageMask pages_ = 0;
  size_t records_size_ = 0;
  unsigned record_count_ = 0;
  std::array<uint16_t, kPagesPerBlock> entries_{};
};

// A view of the bytes of a diff, which must satisfy is_valid() and outlive the view.
class RecordIndex {
 public:
  static bool is_valid(std::span<const std::byte> bytes);

  explicit RecordIndex(std::span<const std::byte> bytes);
  PageMask get_pages() const { return pages_; }
  // Both require that page `index` has a record.
  Record get_record(unsigned index) const;
  size_t get_record_size(unsigned index) const {
    return get_entry(count_pages(pages_ & get_page_range(0, index))) & kSizeBits;
  }

  // Calls visit(index, Record) for each of `pages` that has a record, in ascending order.
  template <class Visitor>
  void for_each_record(PageMask pages, Visitor&& visit) const {
    const std::byte* record = records_;
    unsigned ordinal = 0;
    for_each_page(pages_, [&](unsigned index) {
      const unsigned entry = get_entry(ordinal++);
      const size_t size = entry & kSizeBits;
      if ((pages & get_page_bit(index)) != 0) {
        visit(index, Record{static_cast<RecordKind>(entry & ~kSizeBits), {record, size}});
      }
      record += size;
    });
  }

 private:
  static constexpr unsigned kSizeBits = 0x3fff;

  unsigned get_entry(unsigned ordinal) const {
    return load_unaligned<uint16_t>(entries_ + ordinal * sizeof(uint16_t));
  }

  PageMask pages_ = 0;
  const std::byte* records_ = nullptr;
  const std::byte* entries_ = nullptr;
};

}  // namespace tidemark
