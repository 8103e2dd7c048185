// Georeferenced rasters, read and written through GDAL.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace tidemark::flood {

constexpr const char* kDegrees = "degrees";

using WarningHandler = std::function<void(const std::string& message)>;

// Writes `message` to stderr.
void print_warning(const std::string& message);

// A north-up grid. Coordinates are in the units of the coordinate system.
struct Geometry {
  int64_t row_count = 0;
  int64_t column_count = 0;
  double west = 0;
  double north = 0;
  double cell_width = 1;
  double cell_height = 1;
  bool is_geographic = false;
  // On the ground, unless geographic.
  double metres_per_x_unit = 1;
  double metres_per_y_unit = 1;
  std::string coordinate_system;  // WKT, or empty.

  double get_east() const { return west + column_count * cell_width; }
  double get_south() const { return north - row_count * cell_height; }
  // A geographic grid uses the width at its central latitude.
  double compute_cell_width_m() const;
  double compute_cell_height_m() const;
};

struct Raster {
  Geometry geometry;
  std::vector<float> values;  // Row-major, in metres. NaN where there is no data.

  float get_value(int64_t row, int64_t column) const {
    return values[row * geometry.column_count + column];
  }
};

// A stored value stands for value * scale + offset, in the elevation unit.
struct Packing {
  double scale = 1;
  double offset = 0;
};

// A file and the options for reading it. An option that is set overrides what the file declares.
struct RasterSource {
  std::string path;
  std::optional<std::array<double, 4>> window;  // West, south, east, north.
  std::string variable;
  std::optional<int> band_number;
  std::string coordinate_system;
  std::string coordinate_unit;  // kDegrees or a length.
  std::string elevation_unit;
  std::string positive_direction;  // "up" or "down".
  std::optional<double> no_data_value;
  std::optional<Packing> packing;
  // This receives GDAL's messages, and each default that replaces a missing declaration.
  WarningHandler report_warning = print_warning;
};

// Reads the elevations of the cells that overlap the window. Throws std::runtime_error.
Raster read_raster(const RasterSource& source);

// Throws std::runtime_error.
void write_geotiff(const std::string& path, const Raster& raster);

// Unlike std::cos, gives the same bits on every CPU.
double compute_cosine(double angle_degrees);

}  // namespace tidemark::flood
