// ESRI ASCII grids, and GeoClaw's variants of them (topotypes 2 and 3).
#pragma once

#include <gdal_priv.h>

#include <array>
#include <string>
#include <vector>

namespace tidemark::flood {

// Returns whether the file starts with text that contains the header keys of an ASCII grid.
bool has_ascii_grid_header(const std::string& path);

// Returns the geotransform and the values as a dataset in memory, with NaN for no data. GDAL's
// driver is not used for them: without an error, it reads words as 0, shifts the values after an
// indented header line or a leading NaN, and moves a grid with unknown origin keys to 0,0. Throws
// std::runtime_error with the line and the cause.
GDALDatasetUniquePtr read_ascii_grid(const std::string& path);

// Returns a dataset in memory with `values`, row by row. Its std::runtime_error names `path`.
GDALDatasetUniquePtr create_memory_grid(const std::string& path, int column_count, int row_count,
                                        std::array<double, 6> transform, std::vector<float> values);

}  // namespace tidemark::flood
