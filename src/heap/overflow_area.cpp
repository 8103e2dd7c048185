#include "heap/overflow_area.h"

#include <fmt/format.h>

#include <algorithm>

#include "heap/block_header.h"

namespace tidemark {

OverflowArea::OverflowArea(RegionHost& host, size_t arena_size, Rank rank, uint32_t worker_count,
                           ValueLogger log_value)
    : host_(host),
      arena_size_(arena_size),
      rank_(rank),
      log_value_(std::move(log_value)),
      regions_(map_series(host, std::string(kHeapOverflowRegionName),
                          get_overflow_size(arena_size * worker_count, worker_count))) {
  if (!regions_.empty()) read_claims();
}

OverflowArea::FreeSpace OverflowArea::find_free_space(size_t min_size) const {
  size_t region_offset = 0;
  for (const std::span<std::byte> region : regions_) {
    const size_t used_size =
        std::clamp(claimed_size_, region_offset, region_offset + region.size()) - region_offset;
    if (region.size() - used_size >= min_size) {
      return {region_offset + used_size, region.subspan(used_size), used_size == 0};
    }
    region_offset += region.size();
  }
  return {};
}

std::string OverflowArea::get_next_claim_name() const {
  return fmt::format("{}.claim#{}", kHeapRegionName, owners_.size());
}

size_t OverflowArea::find_next_claim_size() {
  const std::string name = get_next_claim_name();
  return log_value_(name, host_.find_region_size(name));
}

bool OverflowArea::read_claims() {
  const size_t previous_count = owners_.size();
  while (const size_t size = find_next_claim_size()) {
    const auto owner = static_cast<Rank>(size % kOverflowUnitSize);
    const size_t part_size = size - to_index(owner);
    const FreeSpace space = find_free_space(part_size);
    // The gap at the start keeps blocks from coalescing with those of a preceding region.
    std::byte* begin = space.memory.data() + (space.starts_region ? kBlockHeaderSize : 0);
    claimed_size_ = space.offset + part_size;
    owners_[claimed_size_] = owner;
    if (owner != rank_) continue;
    if (!new_parts_.empty() && std::to_address(new_parts_.back().end()) == begin) {
      begin = new_parts_.back().data();
      new_parts_.pop_back();
    }
    new_parts_.emplace_back(begin, space.memory.data() + part_size);
  }
  return owners_.size() != previous_count;
}

void OverflowArea::claim_part(size_t size_bytes) {
  if (std::ranges::all_of(regions_, [&](auto region) { return size_bytes > region.size(); }))
    return;
  // The block's header, its padding and the gap at the start of the area.
  const size_t min_size = round_up_to_overflow_unit(size_bytes + 2 * kBlockHeaderSize);
  read_claims();
  // A part that this rank's failed process has claimed may be too small.
  const auto is_sufficient = [&](std::span<std::byte> part) {
    return part.size() + kBlockHeaderSize >= min_size;
  };
  while (std::ranges::none_of(new_parts_, is_sufficient)) {
    const size_t max_size = find_free_space(min_size).memory.size();
    if (max_size == 0) return;
    const size_t size = std::clamp(round_up_to_overflow_unit(arena_size_), min_size, max_size);
    try {
      host_.map_region(get_next_claim_name(), size + to_index(rank_));
      read_claims();
    } catch (const std::exception&) {
      // Another rank may have made this claim first.
      if (!read_claims()) throw;
    }
  }
}

std::optional<Rank> OverflowArea::find_owner(const void* address) {
  size_t offset = 0;
  for (const std::span<std::byte> region : regions_) {
    const uintptr_t distance =
        reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(region.data());
    offset += std::min(distance, region.size());
    if (distance >= region.size()) continue;
    if (offset >= claimed_size_) read_claims();
    if (offset < claimed_size_) return owners_.upper_bound(offset)->second;
    return static_cast<Rank>(kOverflowUnitSize + offset / kOverflowUnitSize);
  }
  return std::nullopt;
}

}  // namespace tidemark
