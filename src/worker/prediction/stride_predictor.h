// Learns which pages a strided access touches: the rows of a tile, or of a column strip.
// See journal/decisions/worker-read-ahead.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "worker/prediction/stream_detector.h"

namespace tidemark {

// Equally spaced runs of pages, one for each row of an array. Neither the stride nor the width need
// be a whole number of pages. The pattern is the narrowest one that contains its sampled pages,
// plus a margin. A fault beside it therefore moves an edge by at least that margin.
class StridePattern {
 public:
  // The pattern contains `origin` in row 0. `stride` is accurate to within one page.
  StridePattern(size_t origin, double stride) : origin_(origin), stride_(stride) {}

  // Notes that an access to `row` has touched `page`, and fits the pattern again. A miss is a
  // fault in a row that was already fetched.
  void add_sample(int64_t row, size_t page, bool is_miss = false);

  // Returns the row whose run is nearest to `page`.
  int64_t find_row(size_t page) const;
  // Returns how many pages `page` is from the sampled rows, unless it is far from those rows or
  // from the run of its own row.
  std::optional<size_t> find_distance(size_t page) const;
  PageMask get_pages(BlockId block) const;
  size_t get_stride() const { return static_cast<size_t>(stride_) + 1; }

 private:
  struct Sample {
    double row = 0;
    // Counts pages from the origin.
    double position = 0;
  };

  double get_position(size_t page) const { return static_cast<double>(page) - origin_; }
  void fit_samples();

  double origin_;
  double stride_;
  // The run of row r has the positions from r * stride_ + first_offset_ to r * stride_ +
  // last_offset_, inclusive.
  double first_offset_ = 0;
  double last_offset_ = 0;
  double margin_fraction_ = 0;
  int64_t first_row_ = 0;
  int64_t last_row_ = 0;
  std::vector<Sample> samples_{{}};
};

// Returns a pattern if `page` is the fourth of equally spaced faults within `region`, of which the
// first three started some of `streams`.
std::optional<StridePattern> detect_stride(std::span<const AccessStream> streams, size_t page,
                                           PageRange region);

}  // namespace tidemark
