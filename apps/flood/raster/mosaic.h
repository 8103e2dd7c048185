// Copies of a VRT, in which a cell without a source is NaN. GDAL fills it with 0.
#pragma once

#include <cpl_minixml.h>
#include <gdal_priv.h>

#include <functional>
#include <optional>
#include <string>

namespace tidemark::flood {

struct MosaicSource {
  std::string name;
  CPLStringList open_options;
  int band_number = 1;
  // The value that the mosaic treats as a missing cell of this source.
  std::optional<double> no_data_value;
  // A warp locates each cell by its coordinates, as `gdalwarp -geoloc` does.
  bool is_geolocated = false;
};

// Returns the name of a dataset that replaces the source, if it needs one.
using SourceReplacer = std::function<std::optional<std::string>(const MosaicSource&)>;

struct MosaicCopy {
  // It has the same band numbers. It is null if GDAL reads the band correctly, or if that is no
  // VRT.
  GDALDatasetUniquePtr dataset;
  // Otherwise the copy only shows the gaps, and the original has the values.
  bool has_values = false;
};

// Throws std::runtime_error.
MosaicCopy copy_mosaic(GDALRasterBand& band, const SourceReplacer& replace_source);

bool is_mosaic(GDALDataset& dataset);

}  // namespace tidemark::flood
