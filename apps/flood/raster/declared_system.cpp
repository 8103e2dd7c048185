#include "flood/raster/declared_system.h"

#include <algorithm>
#include <array>

#include "flood/raster/array_variable.h"

namespace tidemark::flood {
namespace {

// Returns whether `variable` has a coordinate system in WKT, and then sets `reference`.
bool import_wkt_attribute(const GDALMDArray& variable, OGRSpatialReference& reference) {
  const CPLErrorHandlerPusher handler(CPLQuietErrorHandler);
  return std::ranges::any_of(std::array{"crs_wkt", "spatial_ref"}, [&](const char* name) {
    const std::string text = read_text_attribute(variable, name);
    return !text.empty() && reference.importFromWkt(text.c_str()) == OGRERR_NONE;
  });
}

}  // namespace

DeclaredSystem read_declared_system(GDALDataset& dataset) {
  if (const OGRSpatialReference* reference = dataset.GetSpatialRef()) return {*reference};
  const auto [container, array] = open_array_variable(dataset);
  if (!array) return {};
  const std::string group_path = CPLGetPath(array->GetFullName().c_str());
  // After some operations, xarray lists the grid mapping variable only among the coordinates.
  for (const char* attribute_name : {"grid_mapping", "coordinates"}) {
    const CPLStringList names(
        CSLTokenizeString2(read_text_attribute(*array, attribute_name).c_str(), " :", 0));
    for (int index = 0; index < names.size(); ++index) {
      const auto mapping = container->GetRootGroup()->ResolveMDArray(names[index], group_path);
      if (!mapping) continue;
      if (OGRSpatialReference reference; import_wkt_attribute(*mapping, reference)) {
        return {reference};
      }
      const std::string projection = read_text_attribute(*mapping, "grid_mapping_name");
      if (!projection.empty() && projection != "latitude_longitude") {
        return {.unreadable_mapping_name = names[index]};
      }
    }
  }
  return {};
}

}  // namespace tidemark::flood
