// Gaps in a dataset's files that GDAL fills with zeros instead of reporting them.
#pragma once

#include <gdal_priv.h>

#include <span>
#include <vector>

namespace tidemark::flood {

// Throws std::runtime_error if `dataset`, or a source of it, is a truncated classic netCDF file.
void check_file_lengths(GDALDataset& dataset);

// The cells of a band that have a source. Only a mosaic (VRT) can lack some.
class SourceCoverage {
 public:
  explicit SourceCoverage(GDALRasterBand& band);

  // `mask` has one element for each cell of `row` from `first_column` on.
  void clear_uncovered_cells(int64_t row, int64_t first_column, std::span<uint8_t> mask) const;

 private:
  struct Window {
    int64_t first_row;
    int64_t end_row;
    int64_t first_column;
    int64_t end_column;
  };

  // Empty if every cell is covered.
  std::vector<Window> windows_;
};

}  // namespace tidemark::flood
