#include "common/heap_regions.h"

#include <algorithm>

#include "common/pages.h"

namespace tidemark {

uint64_t round_up_to_overflow_unit(uint64_t size) {
  return (size + kOverflowUnitSize - 1) / kOverflowUnitSize * kOverflowUnitSize;
}

uint64_t get_overflow_size(uint64_t heap_size, uint64_t worker_count) {
  if (worker_count == 1) return 0;
  // Most of the address space that the arenas leave remains for the claims and other regions.
  return round_up_to_overflow_unit(std::min(heap_size, (kAddressSpaceSize - heap_size) / 4));
}

bool is_charged_by_use(std::string_view region_name) {
  return region_name.substr(0, region_name.find('#')) == kHeapRegionName ||
         region_name == kHeapArenaSizeRegionName;
}

}  // namespace tidemark
