// The order, direction and unit of a raster file's axes.
#pragma once

#include <gdal_priv.h>

#include "flood/raster/raster.h"

namespace tidemark::flood {

struct Axis {
  int64_t cell_count = 0;
  double origin = 0;   // The outer edge of the file's first cell.
  double spacing = 0;  // Negative if the coordinate decreases with the index.
  double end = origin + cell_count * spacing;
};

struct RasterAxes {
  Axis x;
  Axis y;
  // The file's lines run along y instead of x.
  bool is_transposed = false;
  // The unit that the coordinate variables declare: kDegrees, another name, or empty.
  std::string unit;
};

// Requires a netCDF `dataset` to be opened with GDAL_NETCDF_BOTTOMUP=NO, which keeps its lines in
// the order of the file. Throws std::runtime_error unless the grid is regular and axis-aligned.
RasterAxes read_axes(const RasterSource& source, GDALDataset& dataset);

// Throws std::runtime_error if a mosaic in the system `reference` misplaces the cells of its source
// `dataset`, because GDAL has ignored the order, spacing or unit of its coordinate variables.
void check_source_axes(const RasterSource& source, const OGRSpatialReference& reference,
                       const std::string& name, GDALDataset& dataset, bool is_geolocated);

}  // namespace tidemark::flood
