// The values of text formats, among which GDAL reads any word as 0.
#pragma once

#include <gdal_priv.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tidemark::flood {

struct TextValues {
  // Of a grid.
  std::optional<int64_t> value_count;
  // The name of the elevations' column in a list of points.
  std::string column_name;
  // Those of the x and y columns.
  std::string coordinate_names;
};

// Throws std::runtime_error with the line if GDAL would misread a value or the header. `format` is
// the short name of GDAL's driver; the function does nothing for a binary format.
TextValues check_text_values(const std::string& path, const std::string& format);

// Checks the list of points `path` likewise, and writes only its numbers to `copy_path`, in the
// order x, y and elevation.
TextValues copy_points(const std::string& path, const std::string& copy_path);

// Throws std::runtime_error with the line unless `dataset`, which GDAL has opened from the list of
// points `path`, has the elevation of every point. GDAL also splits names and fields at spaces, and
// guesses the decimal separator. An unevenly spaced or truncated list is refused too. Returns the
// elevations of all cells, with NaN for omitted points.
std::vector<float> read_point_values(const std::string& path, GDALDataset& dataset);

}  // namespace tidemark::flood
