#include "flood/raster/dataset_opener.h"

#include <gdal_pam.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <regex>
#include <utility>
#include <vector>

#include "flood/raster/array_variable.h"
#include "flood/raster/ascii_grid.h"
#include "flood/raster/gdal_scope.h"
#include "flood/raster/point_columns.h"
#include "flood/raster/saga_header.h"
#include "flood/raster/source_files.h"
#include "flood/raster/text_values.h"

namespace tidemark::flood {
namespace {

// Copies what GDAL has read from an ASCII grid's .prj, .aux.xml and .msk files.
void copy_declarations(GDALDataset& source, GDALDataset& destination) {
  destination.SetSpatialRef(source.GetSpatialRef());
  destination.SetMetadata(source.GetMetadata());
  GDALRasterBand& source_band = *source.GetRasterBand(1);
  GDALRasterBand& band = *destination.GetRasterBand(1);
  band.SetDescription(source_band.GetDescription());
  band.SetMetadata(source_band.GetMetadata());
  band.SetUnitType(source_band.GetUnitType());
  band.SetScale(source_band.GetScale());
  band.SetOffset(source_band.GetOffset());
  if (const int flags = source_band.GetMaskFlags(); flags == GMF_ALL_VALID || flags == GMF_NODATA)
    return;
  require(band.CreateMaskBand(GMF_PER_DATASET) == CE_None &&
              GDALRasterBandCopyWholeRaster(source_band.GetMaskBand(), band.GetMaskBand(), nullptr,
                                            nullptr, nullptr) == CE_None,
          "cannot read the mask of '{}': {}", source.GetDescription(), CPLGetLastErrorMsg());
}

GDALDatasetUniquePtr open_with_gdal(const std::string& name, CSLConstList open_options) {
  GDALDatasetUniquePtr dataset(GDALDataset::Open(
      name.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR, nullptr, open_options));
  require(dataset != nullptr, "cannot open raster '{}': {}", name, CPLGetLastErrorMsg());
  return dataset;
}

// GDAL fills omitted points with 0 if it finds no no-data value below all elevations.
GDALDatasetUniquePtr read_point_list(const std::string& name, GDALDatasetUniquePtr dataset) {
  std::vector<float> values = read_point_values(name, *dataset);
  if (std::ranges::none_of(values, [](float value) { return std::isnan(value); })) return dataset;
  // The driver's value for omitted points hides the no-data value of the .aux.xml file.
  auto& band = static_cast<GDALPamRasterBand&>(*dataset->GetRasterBand(1));
  int has_no_data_value = 0;
  const double no_data_value = band.GDALPamRasterBand::GetNoDataValue(&has_no_data_value);
  if (has_no_data_value != 0) std::ranges::replace(values, static_cast<float>(no_data_value), NAN);
  std::array<double, 6> transform{};
  dataset->GetGeoTransform(transform.data());
  GDALDatasetUniquePtr grid = create_memory_grid(
      name, dataset->GetRasterXSize(), dataset->GetRasterYSize(), transform, std::move(values));
  copy_declarations(*dataset, *grid);
  return grid;
}

// The function of the base class writes no .aux.xml file.
void store_column_names(const TextValues& text, GDALDataset& dataset) {
  if (text.column_name.empty()) return;
  dataset.GetRasterBand(1)->GDALMajorObject::SetDescription(text.column_name.c_str());
  dataset.GDALMajorObject::SetMetadataItem(kCoordinateNamesItem, text.coordinate_names.c_str());
}

bool file_exists(const std::string& path) {
  VSIStatBufL status;
  return VSIStatL(path.c_str(), &status) == 0;
}

// GDAL identifies a list only if its first lines have few kinds of characters.
GDALDatasetUniquePtr read_unidentified_points(const std::string& name) {
  require(
      !file_exists(name + ".aux.xml"),
      "GDAL cannot open '{}', and so cannot apply its .aux.xml file; name its columns x, y and z",
      name);
  const std::string copy_path = fmt::format("/vsimem/{}.xyz", CPLGetFilename(name.c_str()));
  const std::unique_ptr<const char, decltype(&VSIUnlink)> copy_owner(copy_path.c_str(), VSIUnlink);
  const TextValues text = copy_points(name, copy_path);
  const GDALDatasetUniquePtr copy = open_with_gdal(copy_path, nullptr);
  std::array<double, 6> transform{};
  copy->GetGeoTransform(transform.data());
  GDALDatasetUniquePtr grid =
      create_memory_grid(name, copy->GetRasterXSize(), copy->GetRasterYSize(), transform,
                         read_point_values(copy_path, *copy));
  store_column_names(text, *grid);
  return grid;
}

}  // namespace

std::string identify_format(const std::string& name) {
  GDALDriverH driver = GDALIdentifyDriverEx(name.c_str(), GDAL_OF_RASTER, nullptr, nullptr);
  return driver != nullptr ? GDALGetDriverShortName(driver) : "";
}

GDALDatasetUniquePtr open_raster(const std::string& name, CSLConstList open_options) {
  // This would flip the netCDF sources of any other format.
  std::optional<CPLConfigOptionSetter> line_order;
  if (identify_format(name) == "netCDF") line_order.emplace("GDAL_NETCDF_BOTTOMUP", "NO", false);
  return open_mosaic_source(name, open_options);
}

GDALDatasetUniquePtr open_mosaic_source(const std::string& name, CSLConstList open_options) {
  const std::string format = identify_format(name);
  if (format == "AAIGrid" || (format.empty() && has_ascii_grid_header(name))) {
    GDALDatasetUniquePtr grid = read_ascii_grid(name);
    if (!format.empty()) copy_declarations(*open_with_gdal(name, open_options), *grid);
    return grid;
  }
  static const std::regex list_extension(R"(\.(csv|xyz|txt)$)", std::regex::icase);
  if (format.empty() && std::regex_search(name, list_extension) && file_exists(name))
    return read_unidentified_points(name);
  const TextValues text = check_text_values(name, format);
  GDALDatasetUniquePtr dataset = open_with_gdal(name, open_options);
  check_file_lengths(*dataset);
  if (format == "XYZ") dataset = read_point_list(name, std::move(dataset));
  const int64_t cell_count = int64_t{dataset->GetRasterXSize()} * dataset->GetRasterYSize();
  require(text.value_count.value_or(cell_count) == cell_count,
          "'{}' has {} values, but its header declares {} cells", name,
          text.value_count.value_or(0), cell_count);
  store_column_names(text, *dataset);
  if (EQUAL(dataset->GetDriverName(), "SAGA")) check_saga_scaling(*dataset);
  if (format == "Zarr") copy_zarr_attributes(*dataset);
  return dataset;
}

}  // namespace tidemark::flood
