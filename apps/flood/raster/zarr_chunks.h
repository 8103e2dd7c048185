// The chunks of a Zarr array without a fill value. GDAL reads a missing one as zeros.
#pragma once

#include <gdal_priv.h>

#include <string>
#include <vector>

#include "flood/kernel/grid.h"

namespace tidemark::flood {

class ZarrChunks {
 public:
  // `band` belongs to a Zarr dataset that open_raster() has opened.
  explicit ZarrChunks(GDALRasterBand& band);

  // Throws std::runtime_error if the file of a chunk with `columns` of `row` is missing.
  void require_chunks(int64_t row, Range columns) const;

 private:
  // A chunk's path, up to its last two indices.
  std::string path_prefix_;
  std::string separator_;
  int64_t chunk_height_;
  int64_t chunk_width_;
  // For each column of chunks, the row index of the chunk that was found last, or -1.
  mutable std::vector<int64_t> checked_chunk_rows_;
};

}  // namespace tidemark::flood
