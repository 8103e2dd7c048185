#include "restart/process/shared_mappings.h"

#include <algorithm>

#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {

void SharedMappings::add_range(AddressRange range) {
  const auto contains_range = [&](const auto& entry) {
    return entry.first <= range.begin && range.end <= entry.second;
  };
  if (std::ranges::any_of(ranges_, contains_range)) return;
  const size_t index = range_count_++;
  if (index >= ranges_.size()) return;
  ranges_[index].first = range.begin;
  ranges_[index].second = range.end;
}

bool SharedMappings::may_overlap(AddressRange range) const {
  return range_count_ > ranges_.size() || std::ranges::any_of(ranges_, [&](const auto& entry) {
           return entry.first < range.end && range.begin < entry.second;
         });
}

void SharedMappings::check_write_access(AddressRange range) const {
  if (!may_overlap(range)) return;
  bool is_shared = false;
  for_each_line("/proc/self/maps", [&](std::string_view line) {
    const AddressRange mapping{parse_integer(take_word(line, "-"), 16),
                               parse_integer(take_word(line), 16)};
    is_shared |= mapping.overlaps(range) && take_word(line).ends_with('s');
  });
  if (is_shared) disable_replay(FixedMessage("the program made a shared mapping writable"));
}

}  // namespace tidemark
