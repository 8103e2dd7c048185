// The layout of a checked record is
//
//   a CheckedHeader
//   the changed bytes of the two edge words
//   a delta record of all other changes, which is never the page itself
//
// A neighbouring writer often owns the rest of the first and the last changed word. These *edge
// words* are therefore masked, and the record does not depend on their contents.
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "diff/page_codec.h"
#include "diff/record_reader.h"
#include "diff/unaligned.h"

namespace tidemark {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);
// A shorter range has no edge words, because its delta record could be empty.
constexpr size_t kMinEdgedRangeSize = 4 * kWordSize;

struct [[gnu::packed]] CheckedHeader {
  // See hash_delta_base().
  uint64_t base_hash = 0;
  // The offsets of the first and the last changed byte.
  uint16_t first_offset = 0;
  uint16_t last_offset = 0;
  // The changed bytes of the words at these offsets, or 0 if the delta record has that word.
  uint8_t first_mask = 0;
  uint8_t last_mask = 0;
};

struct CheckedRecord {
  CheckedHeader header;
  std::array<std::byte, 2 * kWordSize> edge_bytes;
  std::span<const std::byte> delta;
};

size_t align_to_word(size_t offset) { return offset / kWordSize * kWordSize; }

uint8_t compare_word(const std::byte* page, const std::byte* twin, size_t offset) {
  unsigned mask = 0;
  for (size_t byte = 0; byte < kWordSize; ++byte) {
    const size_t position = align_to_word(offset) + byte;
    mask |= unsigned{page[position] != twin[position]} << byte;
  }
  return static_cast<uint8_t>(mask);
}

// Calls visit(size_t offset) for each changed byte of the edge words.
template <class Visitor>
void for_each_edge_byte(const CheckedHeader& header, Visitor&& visit) {
  const auto visit_word = [&](size_t offset, unsigned mask) {
    for (; mask != 0; mask &= mask - 1) visit(align_to_word(offset) + std::countr_zero(mask));
  };
  visit_word(header.first_offset, header.first_mask);
  visit_word(header.last_offset, header.last_mask);
}

std::optional<CheckedRecord> parse_record(std::span<const std::byte> bytes) {
  CheckedRecord record;
  const CheckedHeader& header = record.header;
  RecordReader reader(bytes);
  if (!reader.read_value(record.header) || header.first_offset > header.last_offset ||
      header.last_offset >= kPageSize ||
      !reader.read_bytes(record.edge_bytes.data(),
                         std::popcount(header.first_mask) + std::popcount(header.last_mask))) {
    return std::nullopt;
  }
  record.delta = bytes.subspan(reader.get_position() - bytes.data());
  if (record.delta.size() >= kPageSize) return std::nullopt;
  return record;
}

}  // namespace

size_t encode_checked_record(const std::byte* page, const std::byte* twin, ByteRange changes,
                             DeltaEffort effort, std::byte* output) {
  CheckedHeader header{0, static_cast<uint16_t>(changes.begin),
                       static_cast<uint16_t>(changes.end - 1)};
  if (changes.end - changes.begin >= kMinEdgedRangeSize) {
    if (changes.begin % kWordSize != 0) header.first_mask = compare_word(page, twin, changes.begin);
    if (changes.end % kWordSize != 0) header.last_mask = compare_word(page, twin, changes.end - 1);
  }
  alignas(64) std::array<std::byte, kPageSize> interior;
  std::memcpy(interior.data(), page, kPageSize);
  std::byte* position = output + sizeof header;
  for_each_edge_byte(
      header, [&](size_t offset) { *position++ = std::exchange(interior[offset], twin[offset]); });
  const size_t delta_size = encode_delta_record(interior.data(), twin, effort, position);
  const std::optional<uint64_t> hash = hash_delta_base({position, delta_size}, twin);
  if (!hash) return 0;
  header.base_hash = *hash;
  store_unaligned(header, output);
  return position + delta_size - output;
}

bool has_checked_base(std::span<const std::byte> bytes, const std::byte* page) {
  const std::optional<CheckedRecord> record = parse_record(bytes);
  return record && hash_delta_base(record->delta, page) == uint64_t{record->header.base_hash};
}

bool apply_checked_record(std::span<const std::byte> bytes, std::byte* page) {
  const std::optional<CheckedRecord> record = parse_record(bytes);
  if (!record || !apply_delta_record(record->delta, page)) return false;
  const std::byte* edge_byte = record->edge_bytes.data();
  for_each_edge_byte(record->header, [&](size_t offset) { page[offset] = *edge_byte++; });
  return true;
}

void write_inverted_edge_bytes(std::span<const std::byte> bytes, std::byte* page) {
  const CheckedRecord record = parse_record(bytes).value();
  const std::byte* edge_byte = record.edge_bytes.data();
  for_each_edge_byte(record.header, [&](size_t offset) { page[offset] = ~*edge_byte++; });
}

CheckedRanges get_checked_ranges(std::span<const std::byte> bytes) {
  CheckedHeader header;
  if (!RecordReader(bytes).read_value(header)) return {};
  return {.changes = {header.first_offset, header.last_offset + size_t{1}},
          .base = {align_to_word(header.first_offset) + (header.first_mask != 0 ? kWordSize : 0),
                   align_to_word(header.last_offset) + (header.last_mask != 0 ? 0 : kWordSize)}};
}

}  // namespace tidemark
