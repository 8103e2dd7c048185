#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "heap/region_series.h"

namespace tidemark {

// The part of the heap from which ranks extend their exhausted arenas. They claim consecutive parts
// of it, and keep them for the rest of the job.
//
// The heap takes no lock for a claim, and commits nothing. Claim K is instead the creation of the
// unused region "tidemark.heap.claim#K", at which exactly one rank succeeds. Its size is the size
// of the part plus the rank, so it also charges the part to the memory budget. Snapshots store
// these regions. Not thread-safe.
class OverflowArea {
 public:
  // Returns `value`, or in a replay the one that the failed process has passed with `label`.
  using ValueLogger = std::function<uint64_t(std::string_view label, uint64_t value)>;

  // The area is a series of regions with the size of all arenas. A part lies within one region.
  OverflowArea(RegionHost& host, size_t arena_size, Rank rank, uint32_t worker_count,
               ValueLogger log_value);

  // Claims a part for an allocation of `size_bytes`, unless too little of the area is left. Passes
  // on the exception of RegionHost::map_region() if the part exceeds the memory limit.
  void claim_part(size_t size_bytes);
  // This rank's parts that no earlier call has returned. Adjacent ones are joined.
  std::vector<std::span<std::byte>> take_new_parts() { return std::exchange(new_parts_, {}); }
  // The rank that has claimed `address`. Until this node learns of that claim, it returns a value
  // that is no rank, and that it returns for no other claim. It is empty outside the area.
  std::optional<Rank> find_owner(const void* address);

 private:
  // Offsets count through all regions. The space ends with its region.
  struct FreeSpace {
    size_t offset = 0;
    std::span<std::byte> memory;
    bool starts_region = false;
  };

  // The first unclaimed space of at least `min_size`, or an empty one.
  FreeSpace find_free_space(size_t min_size) const;
  std::string get_next_claim_name() const;
  // Claims outlive a failure, so a successor must not see later ones than the failed process did.
  size_t find_next_claim_size();
  // Returns whether there were new ones.
  bool read_claims();

  RegionHost& host_;
  size_t arena_size_;
  Rank rank_;
  ValueLogger log_value_;
  std::vector<std::span<std::byte>> regions_;
  // By the offset of the part's end.
  std::map<size_t, Rank> owners_;
  size_t claimed_size_ = 0;
  std::vector<std::span<std::byte>> new_parts_;
};

}  // namespace tidemark
