#include "flood/raster/array_variable.h"

#include <fmt/ranges.h>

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

// Writes a list as "{-200,200}". The function of the base class writes no .aux.xml file.
void copy_attributes(const GDALIHasAttribute& source, const std::string& prefix,
                     GDALRasterBand& destination) {
  for (const auto& attribute : source.GetAttributes()) {
    const CPLStringList values = attribute->ReadAsStringArray();
    if (values.empty()) continue;
    const std::string text =
        fmt::to_string(fmt::join(values.List(), values.List() + values.size(), ","));
    destination.GDALMajorObject::SetMetadataItem(
        (prefix + attribute->GetName()).c_str(),
        (values.size() == 1 ? text : "{" + text + "}").c_str());
  }
}

}  // namespace

std::string read_text_attribute(const GDALMDArray& variable, const char* name) {
  const auto attribute = variable.GetAttribute(name);
  const char* text = attribute ? attribute->ReadAsString() : nullptr;
  return text != nullptr ? text : "";
}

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
  const CPLStringList names(CSLTokenizeString2(variable.array->GetFullName().c_str(), "/", 0));
  for (GDALRasterBand* band : dataset.GetBands()) {
    // The attributes of the variable's own group override those of its ancestors.
    auto group = variable.container->GetRootGroup();
    for (int index = 0; group; ++index) {
      copy_attributes(*group, "NC_GLOBAL#", *band);
      group = index + 1 < names.size() ? group->OpenGroup(names[index]) : nullptr;
    }
    band->GDALMajorObject::SetMetadataItem("NETCDF_VARNAME", variable.array->GetName().c_str());
    copy_attributes(*variable.array, "", *band);
  }
}

}  // namespace tidemark::flood
