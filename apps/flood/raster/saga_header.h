// The declarations in the header of a SAGA grid that GDAL ignores.
#pragma once

#include <gdal_priv.h>

#include <string>

namespace tidemark::flood {

// Returns the value of `key` in the .sgrd file of `dataset`, or an empty string.
std::string read_saga_value(GDALDataset& dataset, const char* key);

// Throws std::runtime_error if the header has a Z_FACTOR or Z_OFFSET that the band lacks.
void check_saga_scaling(GDALDataset& dataset);

}  // namespace tidemark::flood
