// The records of single pages. All functions are async-signal-safe and accept any alignment.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "common/pages.h"
#include "diff/block_diff.h"

namespace tidemark {

// Upper bound of the size of a record of any kind.
inline constexpr size_t kMaxRecordSize = kPageSize + kPageSize / 8 + 16;
// The number of bytes of `output` to which an encoder may store.
inline constexpr size_t kRecordCapacity = kMaxRecordSize + 256;

// Both return the size of the record, or 0 if `page` equals `twin`.
size_t encode_masked_record(const std::byte* page, const std::byte* twin, std::byte* output);
size_t encode_delta_record(const std::byte* page, const std::byte* twin, DeltaEffort effort,
                           std::byte* output);

// Offsets within a page.
struct ByteRange {
  size_t begin = 0;
  size_t end = 0;
  bool overlaps(ByteRange other) const { return begin < other.end && other.begin < end; }
};

// `changes` is the get_masked_range() of the same pages, and is not empty. Returns 0 if the changes
// have no such record.
size_t encode_checked_record(const std::byte* page, const std::byte* twin, ByteRange changes,
                             DeltaEffort effort, std::byte* output);

// Writes a well-formed record that changes no byte, and returns its size.
size_t encode_empty_masked_record(std::byte* output);

// These return false, and leave `page` unchanged, if `record` is malformed.
[[nodiscard]] bool apply_masked_record(std::span<const std::byte> record, std::byte* page);
[[nodiscard]] bool apply_delta_record(std::span<const std::byte> record, std::byte* page);
// Does not verify the base.
[[nodiscard]] bool apply_checked_record(std::span<const std::byte> bytes, std::byte* page);

// From the first to the last byte that a masked record changes.
ByteRange get_masked_range(std::span<const std::byte> record);

struct CheckedRanges {
  ByteRange changes;
  // The record depends on no byte outside this range.
  ByteRange base;
};
CheckedRanges get_checked_ranges(std::span<const std::byte> bytes);
// Stores the complement of each edge byte of a well-formed checked record in `page`.
void write_inverted_edge_bytes(std::span<const std::byte> bytes, std::byte* page);

// The hash of the words of `page` that a delta record changes, which are the only ones that it
// depends on. Empty if `record` is malformed or is the page itself.
std::optional<uint64_t> hash_delta_base(std::span<const std::byte> record, const std::byte* page);
// Whether `page` equals the record's twin in the words that the record depends on.
bool has_checked_base(std::span<const std::byte> bytes, const std::byte* page);

}  // namespace tidemark
