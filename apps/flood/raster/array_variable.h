// The variable of a netCDF or Zarr data set behind a raster. Only GDAL's multidimensional interface
// has its coordinate variables, and the attributes of a Zarr variable.
#pragma once

#include <gdal_priv.h>

namespace tidemark::flood {

struct ArrayVariable {
  GDALDatasetUniquePtr container;
  // Null for another format, or if the variable cannot be opened.
  std::shared_ptr<GDALMDArray> array;
};

ArrayVariable open_array_variable(GDALDataset& dataset);

// Returns an empty string if `variable` lacks that attribute.
std::string read_text_attribute(const GDALMDArray& variable, const char* name);

// Gives the bands of a Zarr raster the metadata that GDAL gives a netCDF raster and its bands.
void copy_zarr_attributes(GDALDataset& dataset);

}  // namespace tidemark::flood
