#include "flood/raster/array_variable.h"

#include "flood/raster/gdal_scope.h"

namespace tidemark::flood {
namespace {

std::shared_ptr<GDALMDArray> find_first_grid(const GDALGroup& group) {
  for (const std::string& name : group.GetMDArrayNames()) {
    auto array = group.OpenMDArray(name);
    if (array && array->GetDimensionCount() >= 2) return array;
  }
  for (const std::string& name : group.GetGroupNames()) {
    if (auto array = find_first_grid(*group.OpenGroup(name))) return array;
  }
  return nullptr;
}

ArrayVariable open_container(const char* path) {
  return {GDALDatasetUniquePtr(GDALDataset::Open(path, GDAL_OF_MULTIDIM_RASTER))};
}

ArrayVariable open_netcdf_variable(GDALDataset& dataset) {
  const CPLStringList files(dataset.GetFileList());
  if (files.empty()) return {};
  ArrayVariable variable = open_container(files[0]);
  const std::string description = dataset.GetDescription();
  const char* band_name = dataset.GetRasterBand(1)->GetMetadataItem("NETCDF_VARNAME");
  // The name of a subdataset includes the variable's group.
  const std::string name = STARTS_WITH_CI(description.c_str(), "NETCDF:") || band_name == nullptr
                               ? description.substr(description.rfind(':') + 1)
                               : band_name;
  if (variable.container) {
    variable.array = variable.container->GetRootGroup()->ResolveMDArray(name, "/");
  }
  return variable;
}

// A subdataset is named ZARR:"PATH":/VARIABLE. A plain path is a raster only if it has one grid.
ArrayVariable open_zarr_variable(GDALDataset& dataset) {
  const char* description = dataset.GetDescription();
  const CPLStringList parts(CSLTokenizeString2(description, ":", CSLT_HONOURSTRINGS));
  const bool is_subdataset = STARTS_WITH(description, "ZARR:") && parts.size() >= 3;
  ArrayVariable variable = open_container(is_subdataset ? parts[1] : description);
  if (!variable.container) return {};
  const auto root = variable.container->GetRootGroup();
  variable.array = is_subdataset ? root->OpenMDArrayFromFullname(parts[2]) : find_first_grid(*root);
  return variable;
}

}  // namespace

ArrayVariable open_array_variable(GDALDataset& dataset) {
  const std::string format = dataset.GetDriverName();
  if (format == "netCDF") return open_netcdf_variable(dataset);
  return format == "Zarr" ? open_zarr_variable(dataset) : ArrayVariable{};
}

void copy_zarr_attributes(GDALDataset& dataset) {
  if (dataset.GetRasterCount() == 0) return;
  const ArrayVariable variable = open_zarr_variable(dataset);
  require(variable.array != nullptr, "cannot read the attributes of '{}'",
          dataset.GetDescription());
  for (GDALRasterBand* band : dataset.GetBands()) {
    // The functions of the base class write no .aux.xml file.
    band->GDALMajorObject::SetMetadataItem("NETCDF_VARNAME", variable.array->GetName().c_str());
    for (const auto& attribute : variable.array->GetAttributes()) {
      if (attribute->GetTotalElementsCount() != 1) continue;
      band->GDALMajorObject::SetMetadataItem(attribute->GetName().c_str(),
                                             attribute->ReadAsString());
    }
  }
}

}  // namespace tidemark::flood
