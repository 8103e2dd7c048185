#include "protocol/types/write_runs.h"

#include <array>
#include <cstring>

#include "common/check.h"
#include "protocol/types/page_image.h"

namespace tidemark {

WriteRuns WriteRuns::from_diff(const BlockDiff& diff, uint64_t lamport_time, NodeId origin) {
  WriteRuns result;
  std::byte* block = get_scratch_buffer().data();
  for_each_page(diff.pages, [&](unsigned index) {
    // The written bytes are those that come out the same over two different backgrounds.
    const BlockDiff record{diff.block, get_page_bit(index), diff.bytes};
    std::byte* page = block + index * kPageSize;
    const DiffFootprint::Range changes = get_footprint(record).ranges.front();
    const size_t begin_offset = changes.begin - index * kPageSize;
    const size_t end_offset = changes.end - index * kPageSize;
    const size_t size = end_offset - begin_offset;
    std::array<std::byte, kPageSize> over_zeros;
    std::memset(page + begin_offset, 0, size);
    TIDEMARK_CHECK(apply_diff(record, block));
    std::memcpy(over_zeros.data() + begin_offset, page + begin_offset, size);
    std::memset(page + begin_offset, 0xff, size);
    TIDEMARK_CHECK(apply_diff(record, block));

    const uint64_t page_address = to_index(diff.block) * kBlockSize + index * kPageSize;
    for (size_t first = begin_offset; first < end_offset; ++first) {
      uint64_t word_over_zeros = 0;
      uint64_t word_over_ones = 0;
      if (first % 8 == 0) {
        std::memcpy(&word_over_zeros, &over_zeros[first], 8);
        std::memcpy(&word_over_ones, page + first, 8);
      }
      if (word_over_zeros == 0 && word_over_ones == UINT64_MAX) {
        first += 7;
        continue;
      }
      size_t end = first;
      while (end < end_offset && page[end] == over_zeros[end]) ++end;
      if (end == first) continue;
      result.runs_.emplace_hint(
          result.runs_.end(), page_address + first,
          Run{lamport_time, origin, {reinterpret_cast<const char*>(page + first), end - first}});
      first = end;
    }
  });
  return result;
}

WriteRuns WriteRuns::merge_runs(const WriteRuns& other) {
  WriteRuns taken;
  for (const auto& [address, run] : other.runs_) merge_run(address, run, taken);
  return taken;
}

void WriteRuns::split_run(uint64_t address) {
  const auto next = runs_.lower_bound(address);
  if (next == runs_.begin()) return;
  auto& [start, run] = *std::prev(next);
  if (start + run.bytes.size() <= address) return;
  runs_.emplace_hint(next, address,
                     Run{run.lamport_time, run.origin, run.bytes.substr(address - start)});
  run.bytes.resize(address - start);
}

void WriteRuns::merge_run(uint64_t address, const Run& run, WriteRuns& taken) {
  const uint64_t end = address + run.bytes.size();
  split_run(address);
  split_run(end);
  uint64_t first = address;
  auto next = runs_.lower_bound(address);
  const auto take_until = [&](uint64_t limit) {
    if (limit == first) return;
    const Run part{run.lamport_time, run.origin, run.bytes.substr(first - address, limit - first)};
    runs_.emplace_hint(next, first, part);
    taken.runs_.emplace_hint(taken.runs_.end(), first, part);
  };
  while (next != runs_.end() && next->first < end) {
    const Run& existing = next->second;
    if (std::tie(existing.lamport_time, existing.origin) < std::tie(run.lamport_time, run.origin)) {
      next = runs_.erase(next);
      continue;
    }
    take_until(next->first);
    first = next->first + existing.bytes.size();
    ++next;
  }
  take_until(end);
}

void WriteRuns::set_time(uint64_t lamport_time) {
  for (auto& [address, run] : runs_) run.lamport_time = lamport_time;
}

WriteRuns WriteRuns::select_runs(const std::function<bool(const Run&)>& is_selected) const {
  WriteRuns selected;
  for (const auto& [address, run] : runs_) {
    if (is_selected(run)) selected.runs_.emplace_hint(selected.runs_.end(), address, run);
  }
  return selected;
}

std::optional<uint64_t> WriteRuns::find_common_address(const WriteRuns& other) const {
  auto first = runs_.begin();
  auto second = other.runs_.begin();
  while (first != runs_.end() && second != other.runs_.end()) {
    if (first->first + first->second.bytes.size() <= second->first) {
      ++first;
    } else if (second->first + second->second.bytes.size() <= first->first) {
      ++second;
    } else {
      return std::max(first->first, second->first);
    }
  }
  return std::nullopt;
}

bool WriteRuns::contains_address(uint64_t address) const {
  const auto next = runs_.upper_bound(address);
  if (next == runs_.begin()) return false;
  const auto& [start, run] = *std::prev(next);
  return address < start + run.bytes.size();
}

std::vector<BlockDiff> WriteRuns::build_diffs() const {
  std::vector<BlockDiff> diffs;
  const std::span<std::byte> scratch = get_scratch_buffer();
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    const uint64_t block = entry->first / kBlockSize;
    BlockDiffWriter writer(scratch);
    while (entry != runs_.end() && entry->first / kBlockSize == block) {
      const uint64_t page_number = entry->first / kPageSize;
      std::array<std::byte, kPageSize> page{};
      std::array<std::byte, kPageSize> twin{};
      for (; entry != runs_.end() && entry->first / kPageSize == page_number; ++entry) {
        size_t offset = entry->first % kPageSize;
        for (const char value : entry->second.bytes) {
          page[offset] = static_cast<std::byte>(value);
          twin[offset] = ~page[offset];
          ++offset;
        }
      }
      writer.add_masked(page_number % kPagesPerBlock, page.data(), twin.data());
    }
    const PageMask pages = writer.get_pages();
    diffs.push_back({BlockId{static_cast<uint32_t>(block)}, pages,
                     Bytes::copy_from(scratch.first(writer.finish()))});
  }
  return diffs;
}

std::map<uint64_t, WriteRuns> WriteRuns::split_by_time() const {
  std::map<uint64_t, WriteRuns> parts;
  for (const auto& [address, run] : runs_) parts[run.lamport_time].runs_.emplace(address, run);
  return parts;
}

}  // namespace tidemark
