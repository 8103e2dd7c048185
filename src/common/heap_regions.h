// The names and sizes of the regions that hold the shared heap. Snapshots store these regions.
#pragma once

#include <cstdint>
#include <string_view>

namespace tidemark {

// The arenas of all ranks.
inline constexpr std::string_view kHeapRegionName = "tidemark.heap";
inline constexpr std::string_view kHeapOverflowRegionName = "tidemark.heap#overflow";
// An unused region whose size in bytes is the number of pages of an arena.
inline constexpr std::string_view kHeapArenaSizeRegionName = "tidemark.heap.arena_pages";

// The sizes of the overflow area and of its parts are multiples of this, and ranks are below it.
inline constexpr uint64_t kOverflowUnitSize = uint64_t{64} << 10;

uint64_t round_up_to_overflow_unit(uint64_t size);
// The size of the overflow area of arenas that total `heap_size`; 0 if there is no such area.
uint64_t get_overflow_size(uint64_t heap_size, uint64_t worker_count);

// Whether only the written pages of the region count against the memory budget, instead of its
// size.
bool is_charged_by_use(std::string_view region_name);

}  // namespace tidemark
