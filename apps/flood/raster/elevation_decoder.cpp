#include "flood/raster/elevation_decoder.h"

#include <algorithm>
#include <cmath>
#include <regex>

#include "flood/raster/gdal_scope.h"
#include "flood/raster/georeference.h"
#include "flood/raster/length_units.h"

namespace tidemark::flood {
namespace {

std::string get_attribute(GDALRasterBand& band, const char* name, const char* default_text = "") {
  return CSLFetchNameValueDef(band.GetMetadata(), name, default_text);
}

bool contains_pattern(const std::string& text, const char* pattern) {
  return std::regex_search(text, std::regex(pattern, std::regex::icase));
}

// One statement of a file about its metres per value, or about its sign.
struct Declaration {
  std::string description;
  double factor;
};

double get_common_factor(const std::string& path, const std::vector<Declaration>& declarations,
                         const char* option) {
  const Declaration& first = declarations.front();
  for (const Declaration& other : declarations) {
    // The tolerance covers files that call the US survey foot "ft".
    require(std::abs(other.factor / first.factor - 1) < 1e-5,
            "'{}' declares both {} and {}; pass {}", path, first.description, other.description,
            option);
  }
  return first.factor;
}

// GDAL ignores the line "Zunits" of a .prj file in the keyword format of Arc/Info.
std::string read_arcinfo_unit(const std::string& path) {
  const std::string projection_path = find_projection_file(path);
  if (projection_path.empty()) return "";
  const CPLStringList lines(CSLLoad(projection_path.c_str()));
  for (int index = 0; index < lines.size(); ++index) {
    const CPLStringList tokens(CSLTokenizeString2(lines[index], " \t", 0));
    if (tokens.size() >= 2 && EQUAL(tokens[0], "Zunits") && !EQUAL(tokens[1], "NO")) {
      return tokens[1];
    }
  }
  return "";
}

double determine_metres_per_value(const RasterSource& source, GDALRasterBand& band,
                                  const OGRSpatialReference& reference) {
  const auto parse_unit = [&](const std::string& unit) {
    const std::optional<double> metres = parse_length_unit(unit);
    require(metres.has_value(),
            "the elevation unit '{:.40}' of '{}' is not a known length; pass --elevation-units "
            "with m, cm, ft, us-ft or fathoms",
            unit, source.path);
    return *metres;
  };
  if (!source.elevation_unit.empty()) return parse_unit(source.elevation_unit);
  std::vector<Declaration> declarations;
  if (reference.IsVertical() != 0) {
    const char* name = "";
    const double metres = reference.GetTargetLinearUnits("VERT_CS", &name);
    declarations.push_back({fmt::format("a vertical coordinate system in '{}'", name), metres});
  }
  for (const std::string& unit :
       {std::string(band.GetUnitType()), read_arcinfo_unit(source.path)}) {
    if (!unit.empty()) declarations.push_back({"elevations in '" + unit + "'", parse_unit(unit)});
  }
  if (!declarations.empty())
    return get_common_factor(source.path, declarations, "--elevation-units");
  const char* horizontal_unit = source.coordinate_unit.c_str();
  if (source.coordinate_unit.empty()) reference.GetLinearUnits(&horizontal_unit);
  require(!contains_pattern(horizontal_unit, "f(oo|ee)?t"),
          "'{}' has coordinates in '{}' and no elevation unit; pass --elevation-units with m, ft "
          "or us-ft",
          source.path, horizontal_unit);
  source.report_warning(fmt::format(
      "'{}' declares no elevation unit; using the default, --elevation-units metres", source.path));
  return 1;
}

double parse_direction(const std::string& path, const std::string& direction) {
  require(contains_pattern(direction, "^ *(up|down)"),
          "'{}' has positive=\"{:.40}\"; pass --positive up or --positive down", path, direction);
  return contains_pattern(direction, "^ *up") ? 1.0 : -1.0;
}

std::vector<Declaration> list_direction_declarations(const std::string& path, GDALRasterBand& band,
                                                     const OGRSpatialReference& reference) {
  GDALDataset& dataset = *band.GetDataset();
  // The format defines the direction, although GDAL reports a vertical axis that points down.
  if (EQUAL(dataset.GetDriverName(), "BAG")) return {{"the format BAG", 1}};
  std::vector<Declaration> declarations;
  const auto add_direction = [&](const std::string& name, const std::string& direction) {
    if (direction.empty()) return;
    declarations.push_back({name + "=\"" + direction + "\"", parse_direction(path, direction)});
  };
  add_direction("positive", get_attribute(band, "positive"));
  add_direction(
      "geospatial_vertical_positive",
      CSLFetchNameValueDef(dataset.GetMetadata(), "NC_GLOBAL#geospatial_vertical_positive", ""));
  if (const std::string unit = band.GetUnitType(); contains_pattern(unit, "down|below|depth")) {
    declarations.push_back({"elevations in '" + unit + "'", -1});
  } else if (contains_pattern(unit, "\\bup|above")) {
    declarations.push_back({"elevations in '" + unit + "'", 1});
  }
  const std::string standard_name = get_attribute(band, "standard_name");
  if (contains_pattern(standard_name, "depth|height|altitude")) {
    declarations.push_back({"standard_name=\"" + standard_name + "\"",
                            contains_pattern(standard_name, "depth") ? -1.0 : 1.0});
  }
  OGRAxisOrientation orientation = OAO_Other;
  if (reference.GetAxesCount() == 3) reference.GetAxis(nullptr, 2, &orientation);
  if (orientation == OAO_Up) declarations.push_back({"a vertical axis that points up", 1});
  if (orientation == OAO_Down) declarations.push_back({"a vertical axis that points down", -1});
  return declarations;
}

// A mosaic does not repeat the attributes of its tiles, and may or may not rescale their values.
void check_mosaic_direction(const std::string& path, GDALDataset& mosaic, double sign) {
  const CPLErrorHandlerPusher handler(CPLQuietErrorHandler);
  const CPLStringList tile_paths(mosaic.GetFileList());
  for (int index = 1; index < tile_paths.size(); ++index) {
    const GDALDatasetUniquePtr tile(GDALDataset::Open(tile_paths[index], GDAL_OF_RASTER));
    if (!tile || tile->GetRasterCount() == 0) continue;
    const OGRSpatialReference* reference = tile->GetSpatialRef();
    for (const Declaration& declaration :
         list_direction_declarations(tile_paths[index], *tile->GetRasterBand(1),
                                     reference != nullptr ? *reference : OGRSpatialReference())) {
      require(declaration.factor == sign,
              "'{}' and its source '{}', which declares {}, differ in direction; pass --positive "
              "up or --positive down",
              path, tile_paths[index], declaration.description);
    }
  }
}

double determine_sign(const RasterSource& source, GDALRasterBand& band,
                      const OGRSpatialReference& reference) {
  if (!source.positive_direction.empty()) {
    return parse_direction(source.path, source.positive_direction);
  }
  const auto declarations = list_direction_declarations(source.path, band, reference);
  const double sign = declarations.empty() ? 1
                                           : get_common_factor(source.path, declarations,
                                                               "--positive up or --positive down");
  if (GDALDataset& dataset = *band.GetDataset(); EQUAL(dataset.GetDriverName(), "VRT")) {
    check_mosaic_direction(source.path, dataset, sign);
  }
  if (!declarations.empty()) return sign;
  // Files with such names use either sign.
  for (const std::string& name :
       {get_attribute(band, "NETCDF_VARNAME"), get_attribute(band, "long_name"),
        std::string(band.GetDescription())}) {
    require(!contains_pattern(name, "depth|bathy"),
            "'{}' calls its values '{:.60}' and declares no direction; pass --positive up if the "
            "sea floor is negative, or else --positive down",
            source.path, name);
  }
  return 1;
}

}  // namespace

ElevationDecoder::ElevationDecoder(const RasterSource& source, GDALRasterBand& band,
                                   const OGRSpatialReference& reference)
    : min_valid_value_(std::strtod(get_attribute(band, "valid_min", "-inf").c_str(), nullptr)),
      max_valid_value_(std::strtod(get_attribute(band, "valid_max", "inf").c_str(), nullptr)) {
  const double sign = determine_sign(source, band, reference);
  const double factor = sign * determine_metres_per_value(source, band, reference);
  scale_ = band.GetScale() * factor;
  offset_ = band.GetOffset() * factor;
  if (source.no_data_value) missing_values_.push_back(*source.no_data_value);
  // GDAL's mask ignores missing_value if a netCDF variable also has a _FillValue.
  const CPLStringList tokens(
      CSLTokenizeString2(get_attribute(band, "missing_value").c_str(), "{,}", 0));
  for (int index = 0; index < tokens.size(); ++index) {
    if (CPLGetValueType(tokens[index]) == CPL_VALUE_STRING) continue;
    missing_values_.push_back(CPLAtof(tokens[index]));
  }
}

double ElevationDecoder::decode_value(double stored_value) const {
  const auto rounded = static_cast<float>(stored_value);
  const bool is_missing = rounded < static_cast<float>(min_valid_value_) ||
                          rounded > static_cast<float>(max_valid_value_) ||
                          std::ranges::count(missing_values_, rounded) > 0;
  // Adding 0 turns the -0 of a negated value into 0, so that equal terrains have equal checksums.
  return is_missing ? NAN : stored_value * scale_ + offset_ + 0.0;
}

}  // namespace tidemark::flood
