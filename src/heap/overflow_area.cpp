#include "heap/overflow_area.h"

#include <fmt/format.h>

#include <algorithm>

#include "heap/block_header.h"

namespace tidemark {

OverflowArea::OverflowArea(RegionHost& host, size_t arena_size, Rank rank, uint32_t worker_count)
    : host_(host), arena_size_(arena_size), rank_(rank) {
  const std::string name(kHeapOverflowRegionName);
  size_t size = host.find_region_size(name);
  if (size == 0) size = get_overflow_size(arena_size * worker_count, worker_count);
  if (size == 0) return;
  memory_ = {static_cast<std::byte*>(host.map_region(name, size)), size};
  read_claims();
}

std::string OverflowArea::get_next_claim_name() const {
  return fmt::format("{}.claim#{}", kHeapRegionName, owners_.size());
}

bool OverflowArea::read_claims() {
  const size_t previous_count = owners_.size();
  while (const size_t size = host_.find_region_size(get_next_claim_name())) {
    const auto owner = static_cast<Rank>(size % kOverflowUnitSize);
    // The gap at the start keeps blocks from coalescing with those of a preceding region.
    std::byte* begin = memory_.data() + std::max<size_t>(claimed_size_, kBlockHeaderSize);
    claimed_size_ += size - to_index(owner);
    owners_[claimed_size_] = owner;
    if (owner != rank_) continue;
    if (!new_parts_.empty() && std::to_address(new_parts_.back().end()) == begin) {
      begin = new_parts_.back().data();
      new_parts_.pop_back();
    }
    new_parts_.emplace_back(begin, memory_.data() + claimed_size_);
  }
  return owners_.size() != previous_count;
}

void OverflowArea::claim_part(size_t size_bytes) {
  if (size_bytes > memory_.size()) return;
  // The block's header, its padding and the gap at the start of the area.
  const size_t min_size = round_up_to_overflow_unit(size_bytes + 2 * kBlockHeaderSize);
  read_claims();
  // A part that this rank's failed process has claimed may be too small.
  const auto is_sufficient = [&](std::span<std::byte> part) {
    return part.size() + kBlockHeaderSize >= min_size;
  };
  while (std::ranges::none_of(new_parts_, is_sufficient) &&
         min_size <= memory_.size() - claimed_size_) {
    const size_t size = std::clamp(round_up_to_overflow_unit(arena_size_), min_size,
                                   memory_.size() - claimed_size_);
    try {
      host_.map_region(get_next_claim_name(), size + to_index(rank_));
      read_claims();
    } catch (const std::exception&) {
      // Another rank may have made this claim first.
      if (!read_claims()) throw;
    }
  }
}

Rank OverflowArea::find_owner(const void* address) {
  const size_t offset = static_cast<const std::byte*>(address) - memory_.data();
  if (offset >= claimed_size_) read_claims();
  if (offset < claimed_size_) return owners_.upper_bound(offset)->second;
  return static_cast<Rank>(kOverflowUnitSize + offset / kOverflowUnitSize);
}

}  // namespace tidemark
