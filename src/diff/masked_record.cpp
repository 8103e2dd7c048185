// The layout of a masked record is
//
//   the LineMask of the changed lines
//   the LineMask of the partial lines: the changed lines in which some byte is unchanged
//   a uint64_t mask of the changed bytes of each partial line
//   the changed bytes
#include "diff/dispatch_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "diff/masked_record.cpp"
#include <hwy/foreach_target.h>

#include "diff/instruction_set.h"
#include "diff/line_ops-inl.h"
#include "diff/page_codec.h"
#include "diff/unaligned.h"

HWY_BEFORE_NAMESPACE();
namespace tidemark::HWY_NAMESPACE {
namespace {

size_t encode_masked(const std::byte* page, const std::byte* twin, std::byte* output) {
  const size_t first_line = find_changed_line(page, twin, 0, kPageSize) / kLineSize;
  if (first_line == kLinesPerPage) return 0;
  std::array<uint64_t, kLinesPerPage> masks;
  std::fill_n(masks.begin(), first_line, 0);
  for (size_t line = first_line; line < kLinesPerPage; ++line) {
    prefetch_next_page(page + line * kLineSize);
    masks[line] = compare_line<uint8_t>(page + line * kLineSize, twin + line * kLineSize);
  }
  const ChangeClasses lines = classify_masks(masks.data());

  std::byte* next_mask = append_values(&lines, 1, output);
  std::byte* position = next_mask + std::popcount(lines.partial) * sizeof(uint64_t);
  for (LineMask rest = lines.partial; rest != 0; rest &= rest - 1) {
    next_mask = append_values(&masks[std::countr_zero(rest)], 1, next_mask);
  }
  for (LineMask rest = lines.changed; rest != 0; rest &= rest - 1) {
    const size_t line = std::countr_zero(rest);
    const uint64_t mask = masks[line];
    prefetch_next_page(twin + line * kLineSize);
    compress_bytes(page + line * kLineSize, mask, position);
    position += std::popcount(mask);
  }
  return position - output;
}

bool apply_masked(std::span<const std::byte> record, std::byte* page) {
  RecordReader reader(record);
  ChangeClasses lines;
  if (!reader.read_value(lines) || (lines.partial & ~lines.changed) != 0) return false;
  std::array<uint64_t, kLinesPerPage> masks;
  for (LineMask rest = lines.changed & ~lines.partial; rest != 0; rest &= rest - 1) {
    masks[std::countr_zero(rest)] = ~uint64_t{0};
  }
  size_t byte_count = std::popcount(lines.changed & ~lines.partial) * kLineSize;
  for (LineMask rest = lines.partial; rest != 0; rest &= rest - 1) {
    uint64_t& mask = masks[std::countr_zero(rest)];
    if (!reader.read_value(mask)) return false;
    byte_count += std::popcount(mask);
  }
  const std::byte* position = reader.get_position();
  const std::byte* end = record.data() + record.size();
  if (static_cast<size_t>(end - position) != byte_count) return false;

  // The last bytes are read from a copy, because expand_bytes reads a whole line.
  std::array<std::byte, 2 * kLineSize> padded_tail{};
  const size_t tail_size = std::min(byte_count, kLineSize);
  const std::byte* tail = end - tail_size;
  std::memcpy(padded_tail.data(), tail, tail_size);
  for (LineMask rest = lines.changed; rest != 0; rest &= rest - 1) {
    const size_t line = std::countr_zero(rest);
    const uint64_t mask = masks[line];
    prefetch_next_page(page + line * kLineSize);
    prefetch_next_page(record.data() + line * kLineSize);
    const std::byte* input = position < tail ? position : &padded_tail[position - tail];
    expand_bytes(input, mask, page + line * kLineSize);
    position += std::popcount(mask);
  }
  return true;
}

void merge_lines(const std::byte* incoming, std::byte* page, std::byte* twin) {
  for (size_t offset = find_changed_line(incoming, twin, 0, kPageSize); offset < kPageSize;
       offset += kLineSize) {
    // One read of `incoming`, which may change, so that `page` and `twin` receive the same bytes.
    alignas(kLineSize) std::array<std::byte, kLineSize> line;
    copy_line(incoming + offset, line.data());
    const uint64_t remote_changes = compare_line<uint8_t>(line.data(), twin + offset);
    if (remote_changes == 0) continue;
    const uint64_t local_changes = compare_line<uint8_t>(page + offset, twin + offset);
    copy_selected_bytes(line.data(), remote_changes & ~local_changes, page + offset);
    copy_line(line.data(), twin + offset);
  }
}

}  // namespace
}  // namespace tidemark::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tidemark {

size_t encode_masked_record(const std::byte* page, const std::byte* twin, std::byte* output) {
  return TIDEMARK_DISPATCH(encode_masked)(page, twin, output);
}

size_t encode_empty_masked_record(std::byte* output) {
  store_unaligned(ChangeClasses{}, output);
  return sizeof(ChangeClasses);
}

bool apply_masked_record(std::span<const std::byte> record, std::byte* page) {
  return TIDEMARK_DISPATCH(apply_masked)(record, page);
}

ByteRange get_masked_range(std::span<const std::byte> record) {
  ChangeClasses lines;
  if (!RecordReader(record).read_value(lines) || lines.changed == 0) return {};
  const size_t partial_count = std::popcount(lines.partial);
  if (record.size() < sizeof lines + partial_count * sizeof(uint64_t)) return {};
  const auto get_mask = [&](size_t line, size_t ordinal) {
    if ((lines.partial >> line & 1) == 0) return ~uint64_t{0};
    return load_unaligned<uint64_t>(&record[sizeof lines + ordinal * sizeof(uint64_t)]);
  };
  const size_t first_line = std::countr_zero(lines.changed);
  const size_t last_line = std::bit_width(lines.changed) - 1;
  return {first_line * kLineSize + std::countr_zero(get_mask(first_line, 0)),
          last_line * kLineSize + std::bit_width(get_mask(last_line, partial_count - 1))};
}

void merge_page(const std::byte* incoming, std::byte* page, std::byte* twin) {
  TIDEMARK_DISPATCH(merge_lines)(incoming, page, twin);
}

}  // namespace tidemark
#endif
