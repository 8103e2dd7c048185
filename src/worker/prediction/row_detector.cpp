#include "worker/prediction/row_detector.h"

#include <algorithm>
#include <span>

namespace tidemark {
namespace {

constexpr size_t kMaxFaultCount = 32;
constexpr size_t kMinRowCount = 6;
// A strip would have most pages of shorter rows.
constexpr uint64_t kMinRowSize = 4 * kPageSize;
// A strip that is at most two pages wide has this many faults in a row.
constexpr size_t kMaxFaultsPerRow = 3;
// With more on average, a strip has pages of its own, whose diffs it can omit in address order.
constexpr double kMaxMeanFaultsPerRow = 2.5;

// Counts the rows whose faults are `distance` apart, back from the last of `offsets`. Returns 0 if
// their runs are too wide.
size_t count_rows(std::span<const int64_t> offsets, int64_t distance) {
  size_t row_count = 1;
  size_t row_index = offsets.size() - 1;
  for (size_t index = row_index; index-- != 0 && row_index - index <= kMaxFaultsPerRow;) {
    if (offsets[index] != offsets[row_index] - distance) continue;
    row_index = index;
    ++row_count;
  }
  const auto fault_count = static_cast<double>(offsets.size() - 1 - row_index);
  return fault_count <= kMaxMeanFaultsPerRow * static_cast<double>(row_count - 1) ? row_count : 0;
}

}  // namespace

bool RowDetector::has_enough_faults(std::thread::id thread) const {
  const auto entry = offsets_.find(thread);
  return entry != offsets_.end() && entry->second.size() >= kMaxFaultCount;
}

RowPattern RowDetector::find_pattern() const {
  RowPattern pattern;
  size_t best_score = 0;
  for (const auto& [thread, offsets] : offsets_) {
    const size_t first_index = offsets.size() - std::min(offsets.size(), kMaxFaultsPerRow);
    for (size_t index = first_index; index < offsets.size(); ++index) {
      for (size_t earlier = index - std::min(index, kMaxFaultsPerRow); earlier < index; ++earlier) {
        const int64_t distance = offsets[index] - offsets[earlier];
        const int64_t row_size = std::abs(distance);
        const size_t row_count = count_rows(std::span(offsets).first(index + 1), distance);
        if (row_size == 0 || row_count < kMinRowCount) continue;
        // The faults at which runs enter their next pages can be equally spaced too, with a
        // distance that is rounded to pages.
        const size_t score = row_count + (offsets[index] % kPageSize != 0 ? 2 : 0);
        if (score <= best_score) continue;
        best_score = score;
        pattern = {static_cast<uint64_t>(row_size),
                   static_cast<uint64_t>(offsets[index] % row_size)};
      }
    }
  }
  // Short rows take part above, so that their multiples do not win.
  return pattern.row_size_bytes >= kMinRowSize ? pattern : RowPattern{};
}

}  // namespace tidemark
