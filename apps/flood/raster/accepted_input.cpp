#include "flood/raster/accepted_input.h"

#include <algorithm>
#include <cmath>
#include <regex>

#include "flood/raster/gdal_scope.h"
#include "flood/raster/mosaic.h"
#include "flood/raster/valid_range.h"

namespace tidemark::flood {
namespace {

// GDAL's names. MEM holds the ASCII grids and point lists that dataset_opener.cpp has parsed.
constexpr auto kAcceptedDrivers = std::to_array<std::string_view>(
    {"AAIGrid", "BAG", "EHdr", "ENVI", "GPKG", "GRASSASCIIGrid", "GS7BG",    "GSAG", "GSBG",
     "GTiff",   "GXF", "HFA",  "ISG",  "MEM",  "netCDF",         "PCRaster", "SAGA", "SRTMHGT",
     "VRT",     "XYZ", "Zarr", "ZMap"});

// The attributes of a band that may have a numeric value.
constexpr const char* kAcceptedAttributes =
    // These are applied or checked.
    "scale_factor|add_offset|_FillValue|missing_value|valid_(min|max|range)|units|_Unsigned|"
    "(long|standard)_name|NETCDF_VARNAME|.*#.*|"
    // These describe the values, their display or their storage.
    "actual_(min|max|range)|data_(min|max)|STATISTICS_.*|colorBar.*|COLOR_TABLE_.*|"
    "(NETCDF_)?DIM_.*|_ChunkSizes|_Netcdf4.*|_Quantize.*|least_significant_digit|"
    "code|table|param|comment|history|source|.*version|.*epsg.*";

constexpr const char* kScaleRemedy =
    "pass --scale FACTOR,OFFSET with the conversion of its stored values, which is 1,0 if they "
    "need none";

bool is_applied_value(const char* text, double applied_value) {
  return std::abs(CPLAtofM(text) - applied_value) <= 1e-5 * std::abs(applied_value);
}

// Returns whether the metadata `item` is a scale or an offset that GDAL applies to `band`.
bool is_applied_packing(const std::string& item, GDALRasterBand& band) {
  const char* text = item.c_str() + item.find('=') + 1;
  return (item.find("#scale_factor=") != std::string::npos &&
          is_applied_value(text, band.GetScale())) ||
         (item.find("#add_offset=") != std::string::npos &&
          is_applied_value(text, band.GetOffset()));
}

// A conversion from netCDF keeps the attributes of all variables on the file, as VARIABLE#KEY=TEXT,
// even if the band loses its own. Returns one that could change the meaning of the values.
std::optional<std::string> find_detached_attribute(GDALRasterBand& band) {
  static const std::regex kPattern(
      R"(^(?!NC_GLOBAL#)([^=#]*(depth|bathy)[^=#]*#|[^=#]*#()"
      R"((scale_factor|add_offset|missing_value|valid_\w+|_Unsigned)=|positive=(?!up)|)"
      R"(units=(?!(m|met(er|re)s?)$|degree|.* since )|)"
      R"((long|standard)_name=.*(depth|bathy|down|f(ee)?t\b|fathom|[cdm]m\b))))",
      std::regex::icase);
  // std::regex recurses once per character.
  constexpr size_t kMaxSearchedLength = 300;
  GDALDataset& dataset = *band.GetDataset();
  // copy_zarr_attributes() gives every Zarr band that item.
  const bool has_own_attributes =
      band.GetMetadataItem("NETCDF_VARNAME") != nullptr && !EQUAL(dataset.GetDriverName(), "Zarr");
  // The sources of a mosaic are checked themselves.
  if (has_own_attributes || is_mosaic(dataset)) return std::nullopt;
  const CPLStringList items(CSLDuplicate(dataset.GetMetadata()));
  for (int index = 0; index < items.size(); ++index) {
    std::string item = std::string(items[index]).substr(0, kMaxSearchedLength);
    if (std::regex_search(item, kPattern) && !is_applied_packing(item, band)) return item;
  }
  return std::nullopt;
}

void check_format(const RasterSource& source, const std::string& path, GDALRasterBand& band) {
  if (source.packing && !source.elevation_unit.empty() && !source.positive_direction.empty())
    return;
  constexpr const char* kRemedy =
      "state the meaning of its values with all of --scale, --elevation-units and --positive, as "
      "in --scale 1,0 --elevation-units m --positive up";
  GDALDataset& dataset = *band.GetDataset();
  require(std::ranges::count(kAcceptedDrivers, std::string_view(dataset.GetDriverName())) != 0,
          "'{}' has the format {}, of which GDAL may not report every declaration; {}", path,
          dataset.GetDriverName(), kRemedy);
  const std::optional<std::string> attribute = find_detached_attribute(band);
  require(!attribute,
          "'{}' was converted from netCDF, and its band has lost the variable's attributes, which "
          "may include {:.60}; use the original file, or {}",
          path, attribute.value_or(""), kRemedy);
}

// GDAL applies these attributes only if they are numbers of a variable. Its conversions copy them,
// whether or not they unpack the values.
void check_packing_attributes(const RasterSource& source, const std::string& path,
                              GDALRasterBand& band) {
  for (const auto& [name, applied_value] :
       {std::pair{"scale_factor", band.GetScale()}, {"add_offset", band.GetOffset()}}) {
    const char* text = band.GetMetadataItem(name);
    for (const std::string& key : {std::string(name), fmt::format("NC_GLOBAL#{}", name)}) {
      if (text == nullptr) text = band.GetDataset()->GetMetadataItem(key.c_str());
    }
    if (text == nullptr || is_applied_value(text, applied_value)) continue;
    require(source.packing.has_value(),
            "'{}' has the attribute {}=\"{:.40}\", which GDAL does not apply, and which may "
            "precede a conversion of its values; {}",
            path, name, text, kScaleRemedy);
    require(!ValidRange(path, band).is_declared(),
            "'{}' has a valid range and the attribute {}=\"{:.40}\", which GDAL does not apply, so "
            "the unit of that range is unknown; remove the range",
            path, name, text);
  }
}

void check_numeric_attributes(const std::string& path, GDALRasterBand& band) {
  static const std::regex kAcceptedPattern(kAcceptedAttributes, std::regex::icase);
  const CPLStringList items(CSLDuplicate(band.GetMetadata()));
  for (int index = 0; index < items.size(); ++index) {
    const std::string_view item = items[index];
    const std::string name(item.substr(0, item.find('=')));
    require(std::regex_match(name, kAcceptedPattern) ||
                read_numeric_attribute(band, name.c_str()).empty(),
            "'{}' has the unknown numeric attribute {:.80}; {}, and --no-data if that attribute "
            "marks missing cells",
            path, item, kScaleRemedy);
  }
}

}  // namespace

void check_accepted_input(const RasterSource& source, const std::string& path,
                          GDALRasterBand& band) {
  check_format(source, path, band);
  check_packing_attributes(source, path, band);
  if (!source.packing) check_numeric_attributes(path, band);
}

}  // namespace tidemark::flood
