#include "worker/prediction/row_detector.h"

#include <algorithm>
#include <span>

namespace tidemark {
namespace {

constexpr size_t kMaxFaultCount = 32;
constexpr size_t kMinRowCount = 6;
// A strip would have most pages of shorter rows.
constexpr uint64_t kMinRowSize = 4 * kPageSize;
// A strip of up to this width has at most this many faults in a row.
constexpr int64_t kMaxWidth = 2 * kPageSize;
constexpr size_t kMaxFaultsPerRow = 3;
// With more on average, a strip has pages of its own, whose diffs it can omit in address order.
constexpr double kMaxMeanFaultsPerRow = 2.5;

struct Rows {
  size_t count = 1;
  // The farthest byte of a row's run that has faulted, from the start of that run.
  int64_t last_offset = 0;
};

// Finds the rows whose faults are `distance` apart, back from the last of `offsets`. Returns only
// that last one if their runs are too wide.
Rows find_rows(std::span<const int64_t> offsets, int64_t distance) {
  Rows rows;
  size_t row_index = offsets.size() - 1;
  for (size_t index = row_index; index-- != 0 && row_index - index <= kMaxFaultsPerRow;) {
    if (offsets[index] != offsets[row_index] - distance) continue;
    for (const int64_t offset : offsets.subspan(index, row_index - index)) {
      // A farther fault belongs to another run.
      if (offset - offsets[index] <= kMaxWidth)
        rows.last_offset = std::max(rows.last_offset, offset - offsets[index]);
    }
    row_index = index;
    ++rows.count;
  }
  const auto fault_count = static_cast<double>(offsets.size() - 1 - row_index);
  return fault_count <= kMaxMeanFaultsPerRow * static_cast<double>(rows.count - 1) ? rows : Rows{};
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
        const Rows rows = find_rows(std::span(offsets).first(index + 1), distance);
        if (row_size == 0 || rows.count < kMinRowCount) continue;
        // The faults at which runs enter their next pages can be equally spaced too, with a
        // distance that is rounded to pages.
        const size_t score = rows.count + (offsets[index] % kPageSize != 0 ? 2 : 0);
        if (score <= best_score) continue;
        best_score = score;
        pattern = {static_cast<uint64_t>(row_size),
                   static_cast<uint64_t>(offsets[index] % row_size),
                   static_cast<uint64_t>(rows.last_offset + 1)};
      }
    }
  }
  // Short rows take part above, so that their multiples do not win.
  return pattern.row_size_bytes >= kMinRowSize ? pattern : RowPattern{};
}

}  // namespace tidemark
