// The coordinate system that a file declares, including those in attributes that GDAL ignores.
#pragma once

#include <gdal_priv.h>

#include <string>

namespace tidemark::flood {

struct DeclaredSystem {
  // Empty if the file has no readable coordinate system.
  OGRSpatialReference reference{};
  // The CF grid mapping variable, if it has a projection from which `reference` cannot be read.
  std::string unreadable_mapping_name;
};

DeclaredSystem read_declared_system(GDALDataset& dataset);

}  // namespace tidemark::flood
