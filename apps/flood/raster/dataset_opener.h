// Opens a raster file, or a source of a mosaic, and refuses one that GDAL would misread.
#pragma once

#include <gdal_priv.h>

#include <string>

namespace tidemark::flood {

// The short name of GDAL's driver for `name`, or an empty string.
std::string identify_format(const std::string& name);

// These throw std::runtime_error. The first keeps the line order of a netCDF file, as read_axes()
// needs. The second has the order to which a mosaic refers.
GDALDatasetUniquePtr open_raster(const std::string& name, CSLConstList open_options = nullptr);
GDALDatasetUniquePtr open_mosaic_source(const std::string& name, CSLConstList open_options);

}  // namespace tidemark::flood
