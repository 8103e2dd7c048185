// Truncated files, which GDAL extends with zeros instead of reporting them.
#pragma once

#include <gdal_priv.h>

#include <string>

namespace tidemark::flood {

// Throws std::runtime_error if `dataset` is a truncated raw file, or if one of its files is a
// truncated classic netCDF file.
void check_file_lengths(GDALDataset& dataset);

// The position of a band's values in an uncompressed file, in bytes.
struct RawLayout {
  int64_t image_offset;
  int64_t pixel_offset;
  int64_t line_offset;
};

// Throws std::runtime_error if the values of `band` end beyond `file_size`.
void check_raw_length(const std::string& path, int64_t file_size, GDALRasterBand& band,
                      const RawLayout& layout);

}  // namespace tidemark::flood
