// Locates a raster's cells on the ground: coordinate system, units and window.
#pragma once

#include <gdal_priv.h>

#include "flood/kernel/grid.h"
#include "flood/raster/declared_system.h"
#include "flood/raster/raster_axes.h"

namespace tidemark::flood {

// Returns the path of the .prj file beside the raster, or an empty string.
std::string find_projection_file(const std::string& raster_path);

// Returns the coordinate system of --crs or of the file, which is empty if neither has one. Throws
// std::runtime_error if it is unreadable or its axes point west.
OGRSpatialReference read_coordinate_system(const RasterSource& source,
                                           const DeclaredSystem& declared_system);

struct Selection {
  Geometry geometry;
  Rectangle cells;  // These indices count from the raster's north-west corner.
};

// Returns the cells that overlap the window. Throws std::runtime_error.
Selection locate_cells(const RasterSource& source, const RasterAxes& axes,
                       OGRSpatialReference reference);

}  // namespace tidemark::flood
