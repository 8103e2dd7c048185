#include "heap/region_series.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "common/pages.h"

namespace tidemark {
namespace {

// One page per rank, so that no other worker caches it. Snapshots store this layout.
struct alignas(kPageSize) Position {
  uint64_t step;
  uint64_t next_phase;
  // 1 once a rank of a later region of the series has copied the earlier position.
  uint64_t is_inherited;
  SplitBarrierRecord split_barrier;
};

std::string format_series_name(const std::string& name, size_t index) {
  return index == 0 ? name : fmt::format("{}#{}", name, index);
}

std::vector<size_t> find_series_sizes(RegionHost& host, const std::string& name) {
  std::vector<size_t> sizes;
  while (const size_t size = host.find_region_size(format_series_name(name, sizes.size()))) {
    sizes.push_back(size);
  }
  return sizes;
}

// The size of an unused region records the arena size, because no worker may write it unordered.
void check_arena_size(RegionHost& host, size_t arena_size, uint32_t worker_count) {
  const std::string name(kHeapArenaSizeRegionName);
  const size_t existing_size = host.find_region_size(name) * kPageSize;
  if (existing_size != 0 && existing_size != arena_size) {
    throw std::invalid_argument(fmt::format(
        "arena_size is {}, but each arena of the heap exists with size {}; all workers pass the "
        "same, also after --resume",
        arena_size, existing_size));
  }
  // Arenas that cannot be mapped must leave no record, so that a smaller size may follow. The node
  // creates them only if the heap's other regions fit too.
  if (existing_size == 0) host.map_region(std::string(kHeapRegionName), arena_size * worker_count);
  host.map_region(name, arena_size / kPageSize);
}

// Other ranks may never map the position, so each rank compares all that have advanced with the
// first. The ranks divide the comparison of the initial ones, which may be unused.
void check_positions_are_equal(std::span<const Position> positions, const std::string& name,
                               Rank rank, uint32_t worker_count) {
  const Position& first = positions.front();
  for (size_t index = 0; index < positions.size(); ++index) {
    const Position& other = positions[index];
    const bool is_initial = other.step == 0 && other.next_phase == 0;
    if (is_initial && index % worker_count != to_index(rank)) continue;
    if (other.step == first.step && other.next_phase == first.next_phase) continue;
    throw std::invalid_argument(fmt::format(
        "\"{}\" cannot resume with {} workers, because the snapshot's ranks are at different "
        "positions: rank 0 at step {}, phase {}, and rank {} at step {}, phase {}; resume with "
        "--workers {}",
        name, worker_count, first.step, first.next_phase, index, other.step, other.next_phase,
        positions.size()));
  }
}

// Maps the series `name`, whose last region then has `worker_count` positions. tdm_free_region
// frees only the first region. Later ones that stem from before that are older than the new first
// region, and are omitted.
std::vector<std::span<Position>> map_position_series(RegionHost& host, const std::string& name,
                                                     uint32_t worker_count) {
  const std::vector<size_t> sizes = find_series_sizes(host, name);
  if (!sizes.empty() && sizes.front() % sizeof(Position) != 0) {
    throw std::invalid_argument(fmt::format(
        "region \"{}\" exists with size {}, and holds no positions", name, sizes.front()));
  }
  std::vector<std::span<Position>> series;
  const auto add_region = [&](size_t index, size_t size) {
    auto* first = static_cast<Position*>(host.map_region(format_series_name(name, index), size));
    if (series.empty() ||
        host.get_creation_number(first) > host.get_creation_number(series.front().data())) {
      series.emplace_back(first, size / sizeof(Position));
    }
  };
  for (size_t index = 0; index < sizes.size(); ++index) add_region(index, sizes[index]);
  if (series.empty() || series.back().size() != worker_count) {
    add_region(sizes.size(), worker_count * sizeof(Position));
  }
  return series;
}

}  // namespace

std::vector<std::span<std::byte>> map_series(RegionHost& host, const std::string& name,
                                             size_t min_total_size) {
  const std::vector<size_t> sizes = find_series_sizes(host, name);
  std::vector<std::span<std::byte>> regions;
  size_t missing_size = min_total_size;
  for (size_t index = 0; index < sizes.size() || missing_size != 0; ++index) {
    const size_t size = index < sizes.size() ? sizes[index] : missing_size;
    void* address = host.map_region(format_series_name(name, index), size);
    regions.emplace_back(static_cast<std::byte*>(address), size);
    missing_size -= std::min(missing_size, size);
  }
  return regions;
}

std::vector<std::span<std::byte>> map_arenas(RegionHost& host, size_t arena_size,
                                             uint32_t worker_count) {
  check_arena_size(host, arena_size, worker_count);
  return map_series(host, std::string(kHeapRegionName), arena_size * worker_count);
}

uint64_t* map_position(RegionHost& host, const std::string& name, Rank rank,
                       uint32_t worker_count) {
  const std::vector<std::span<Position>> series = map_position_series(host, name, worker_count);
  size_t index = series.size() - 1;
  Position& position = series[index][to_index(rank)];
  if (index == 0 || position.is_inherited != 0) return &position.step;

  // A snapshot may have a region to which no rank had committed yet.
  std::span<const Position> earlier = series[--index];
  while (index != 0 && std::ranges::none_of(earlier, &Position::is_inherited)) {
    earlier = series[--index];
  }
  check_positions_are_equal(earlier, name, rank, worker_count);
  position.step = earlier.front().step;
  position.next_phase = earlier.front().next_phase;
  position.split_barrier = earlier.front().split_barrier;
  position.is_inherited = 1;
  return &position.step;
}

SplitBarrierRecord& get_split_barrier_record(uint64_t* position) {
  return reinterpret_cast<Position*>(position)->split_barrier;
}

}  // namespace tidemark
