// Regions with one part per rank, which outlive a change of the worker count. Regions cannot grow,
// so a job that resumes with another count appends one to the series NAME, NAME#1, NAME#2, ...
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "common/heap_regions.h"
#include "common/identifiers.h"

namespace tidemark {

class RegionHost {
 public:
  // 0 if the region does not exist. It may be 0 for one that another worker of this job has
  // created.
  virtual size_t find_region_size(const std::string& name) = 0;
  virtual void* map_region(const std::string& name, size_t size) = 0;
  // `address` is a result of map_region(). A newer region has a higher number, but any address.
  virtual uint64_t get_creation_number(const void* address) = 0;

 protected:
  ~RegionHost() = default;
};

// Maps all regions of the series `name`, and appends one if they have less than `min_total_size`.
std::vector<std::span<std::byte>> map_series(RegionHost& host, const std::string& name,
                                             size_t min_total_size);

// The next two throw std::invalid_argument.

// Maps the arenas of all ranks that this job or an earlier one has had, in the order of the ranks.
// `arena_size` is a positive multiple of kPageSize.
std::vector<std::span<std::byte>> map_arenas(RegionHost& host, size_t arena_size,
                                             uint32_t worker_count);

// Returns the rank's step, which its next phase follows. After a change of the worker count, they
// start with the values that all earlier ranks had.
uint64_t* map_position(RegionHost& host, const std::string& name, Rank rank, uint32_t worker_count);

// What SplitBarrierTracker keeps beside a position. Snapshots store this layout.
struct SplitBarrierRecord {
  // The count after the barrier of the last tdm_begin_split_barrier, and the position at that call.
  uint64_t barrier_count;
  uint64_t step;
  uint64_t next_phase;
  // Earlier releases have written these words.
  std::array<uint64_t, 256> reserved_words;
  // 1 if the second half of a barrier that ends a step is known to be in the next step's code.
  uint64_t spans_steps;
  // The second halves that the code of `step` calls before that tdm_begin_split_barrier.
  uint64_t earlier_half_count;
  // The same as `barrier_count` for an arrival without a mark, which sets the position too.
  uint64_t unmarked_barrier_count;
};

// `position` is a result of map_position().
SplitBarrierRecord& get_split_barrier_record(uint64_t* position);

}  // namespace tidemark
