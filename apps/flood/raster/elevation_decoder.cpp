#include "flood/raster/elevation_decoder.h"

#include <algorithm>
#include <cmath>
#include <regex>

#include "flood/raster/accepted_input.h"
#include "flood/raster/gdal_scope.h"
#include "flood/raster/georeference.h"
#include "flood/raster/length_units.h"
#include "flood/raster/mosaic.h"
#include "flood/raster/saga_header.h"

namespace tidemark::flood {
namespace {

std::string get_attribute(GDALRasterBand& band, const char* name) {
  return CSLFetchNameValueDef(band.GetMetadata(), name, "");
}

std::string get_global_attribute(GDALRasterBand& band, const std::string& name) {
  const std::string key = "NC_GLOBAL#" + name;
  return CSLFetchNameValueDef(band.GetDataset()->GetMetadata(), key.c_str(),
                              get_attribute(band, key.c_str()).c_str());
}

bool contains_pattern(const std::string& text, const char* pattern) {
  return std::regex_search(text, std::regex(pattern, std::regex::icase));
}

// One statement of a file about its metres per value, or about its sign.
struct Declaration {
  std::string description;
  double factor;
};

// The tolerance covers files that call the US survey foot "ft".
bool is_same_factor(double left, double right) { return std::abs(left / right - 1) < 1e-5; }

// A VRT has these numbers as text.
bool is_same_packing(const Packing& left, const Packing& right) {
  return is_same_factor(left.scale, right.scale) &&
         (left.offset == right.offset || is_same_factor(left.offset, right.offset));
}

double get_common_factor(const std::string& path, const std::vector<Declaration>& declarations,
                         const char* option) {
  const Declaration& first = declarations.front();
  for (const Declaration& other : declarations) {
    require(is_same_factor(other.factor, first.factor), "'{}' declares both {} and {}; pass {}",
            path, first.description, other.description, option);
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

double parse_unit(const std::string& path, const std::string& unit) {
  const std::optional<double> metres = parse_length_unit(unit);
  // A remark such as "(x100)" changes the unit.
  require(metres.has_value() &&
              !contains_pattern(unit,
                                R"((\bx|\*) *[\d.]|\d *(x\b|\*)|\((0?\.|1/|1e|10+\b)|scale|times)"),
          "the elevation unit '{:.40}' of '{}' is not a known length; pass --elevation-units "
          "with m, cm, ft, us-ft or fathoms",
          unit, path);
  return *metres;
}

std::vector<Declaration> list_unit_declarations(const std::string& path, GDALRasterBand& band,
                                                const OGRSpatialReference& reference) {
  std::vector<Declaration> declarations;
  if (reference.IsVertical() != 0) {
    const char* name = "";
    const double metres = reference.GetTargetLinearUnits("VERT_CS", &name);
    declarations.push_back({fmt::format("a vertical coordinate system in '{}'", name), metres});
  } else if (reference.GetAxesCount() == 3) {
    double metres = 1;
    reference.GetAxis(nullptr, 2, nullptr, &metres);
    // Metres are also the unit that PROJ gives a third axis without one.
    if (metres != 1) {
      declarations.push_back({fmt::format("a vertical axis in units of {:g} m", metres), metres});
    }
  }
  // SAGA's UNIT is free text.
  std::string saga_unit = read_saga_value(*band.GetDataset(), "UNIT");
  if (!parse_length_unit(saga_unit)) saga_unit.clear();
  for (const std::string& unit :
       {std::string(band.GetUnitType()), read_arcinfo_unit(path), saga_unit}) {
    if (unit.empty()) continue;
    declarations.push_back({"elevations in '" + unit + "'", parse_unit(path, unit)});
  }
  return declarations;
}

std::vector<std::string> list_value_names(GDALRasterBand& band) {
  return {get_attribute(band, "NETCDF_VARNAME"), get_attribute(band, "long_name"),
          get_attribute(band, "standard_name"), band.GetDescription()};
}

void check_default_unit(const RasterSource& source, const std::string& path, GDALRasterBand& band,
                        const OGRSpatialReference& reference) {
  // GDAL's conversions keep this attribute whether or not they have rescaled the values.
  const std::string attribute =
      CSLFetchNameValueDef(band.GetMetadata(), "units",
                           CSLFetchNameValueDef(band.GetDataset()->GetMetadata(), "units", ""));
  require(parse_length_unit(attribute).value_or(1) == 1 && !has_unit_other_than_metres(attribute),
          "'{}' has the attribute units=\"{:.40}\", which may precede a conversion of its values; "
          "pass --elevation-units",
          path, attribute);
  const std::string misspelled_attribute = get_attribute(band, "unit");
  require(parse_length_unit(misspelled_attribute).value_or(1) == 1,
          "'{}' has the attribute unit=\"{:.40}\" instead of units; pass --elevation-units", path,
          misspelled_attribute);
  const std::string global_unit = get_global_attribute(band, "geospatial_vertical_units");
  require(
      parse_length_unit(global_unit).value_or(1) == 1 && !has_unit_other_than_metres(global_unit),
      "'{}' has geospatial_vertical_units=\"{:.40}\", but its values have no unit; pass "
      "--elevation-units",
      path, global_unit);
  for (const std::string& name : list_value_names(band)) {
    require(!has_unit_other_than_metres(name),
            "'{}' calls its values '{:.60}' and declares no elevation unit; pass --elevation-units",
            path, name);
  }
  const char* horizontal_unit = source.coordinate_unit.c_str();
  if (source.coordinate_unit.empty()) reference.GetLinearUnits(&horizontal_unit);
  require(!contains_pattern(horizontal_unit, "f(oo|ee)?t"),
          "'{}' has coordinates in '{}' and no elevation unit; pass --elevation-units with m, ft "
          "or us-ft",
          path, horizontal_unit);
}

std::optional<double> determine_metres_per_value(const RasterSource& source, GDALRasterBand& band,
                                                 const OGRSpatialReference& reference) {
  if (!source.elevation_unit.empty()) return parse_unit(source.path, source.elevation_unit);
  const auto declarations = list_unit_declarations(source.path, band, reference);
  if (!declarations.empty())
    return get_common_factor(source.path, declarations, "--elevation-units");
  check_default_unit(source, source.path, band, reference);
  source.report_warning(fmt::format(
      "'{}' declares no elevation unit; using the default, --elevation-units metres", source.path));
  return std::nullopt;
}

double parse_direction(const std::string& path, const std::string& direction) {
  require(contains_pattern(direction, "^ *(up|down)"),
          "'{}' has positive=\"{:.40}\"; pass --positive up or --positive down", path, direction);
  return contains_pattern(direction, "^ *up") ? 1.0 : -1.0;
}

constexpr const char* kDirectionWord = R"(\bup(wards?)?\b|above|down|below|depth)";

// Whether `unit` has a form such as "m (positive up)", "m (NAVD88, up)" or "m above DATUM", without
// any other word of a direction or a sign.
bool has_direction_remark(const std::string& unit, const char* adverb, const char* preposition) {
  const std::string pattern = fmt::format(
      R"(^ *([a-z _-]*?)[ _]\(?([\w ]+[,;] *)?(?:(?:\+|positive[ _:=]+)?(?:{})(?:[ _]positive)?\)? *|(?:{})[ _](.*))$)",
      adverb, preposition);
  std::smatch match;
  if (!std::regex_match(unit, match, std::regex(pattern, std::regex::icase))) return false;
  const std::string other_text = match.str(2) + match.str(match.size() - 1);
  return parse_length_unit(match.str(1)) && !contains_pattern(other_text, kDirectionWord) &&
         !contains_pattern(other_text, "neg|minus|-ve|<");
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
  for (CSLConstList metadata : {dataset.GetMetadata(), band.GetMetadata()}) {
    add_direction("positive", CSLFetchNameValueDef(metadata, "positive", ""));
    add_direction("geospatial_vertical_positive",
                  CSLFetchNameValueDef(metadata, "NC_GLOBAL#geospatial_vertical_positive", ""));
  }
  add_direction("_CoordinateZisPositive", get_attribute(band, "_CoordinateZisPositive"));
  const auto add_description = [&](const std::string& description, bool is_up, bool is_down) {
    require(is_up != is_down,
            "'{}' declares {}, whose direction is ambiguous; pass --positive up or --positive down",
            path, description);
    declarations.push_back({description, is_up ? 1.0 : -1.0});
  };
  if (const std::string unit = band.GetUnitType(); contains_pattern(unit, kDirectionWord)) {
    add_description("elevations in '" + unit + "'",
                    has_direction_remark(unit, "up(wards?)?", "(height |elevation )?above"),
                    has_direction_remark(unit, "(down(wards?)?|depth)", "(depth )?below"));
  }
  if (const std::string name = get_attribute(band, "standard_name");
      contains_pattern(name, "depth|height|altitude")) {
    add_description("standard_name=\"" + name + "\"", contains_pattern(name, "height|altitude"),
                    contains_pattern(name, "depth"));
  }
  OGRAxisOrientation orientation = OAO_Other;
  if (reference.GetAxesCount() == 3) reference.GetAxis(nullptr, 2, &orientation);
  if (orientation == OAO_Up) declarations.push_back({"a vertical axis that points up", 1});
  if (orientation == OAO_Down) declarations.push_back({"a vertical axis that points down", -1});
  return declarations;
}

// Files with such names use either sign.
void check_default_direction(const std::string& path, GDALRasterBand& band) {
  require(!contains_pattern(get_global_attribute(band, "positive"), "down"),
          "'{}' has the global attribute positive=\"down\", but its values declare no direction; "
          "pass --positive up or --positive down",
          path);
  for (const std::string& name : list_value_names(band)) {
    require(!contains_pattern(name,
                              R"(depth|bathy|sounding|tiefe|diepte|prof[ou]nd|positive[\W_]+down|)"
                              R"(down(wards?)?[\W_]+positive|^(?!.*(negative|above)).*below)"),
            "'{}' calls its values '{:.60}' and declares no direction; pass --positive up if the "
            "sea floor is negative, or else --positive down",
            path, name);
  }
}

std::optional<double> determine_sign(const RasterSource& source, GDALRasterBand& band,
                                     const OGRSpatialReference& reference) {
  if (!source.positive_direction.empty()) {
    return parse_direction(source.path, source.positive_direction);
  }
  const auto declarations = list_direction_declarations(source.path, band, reference);
  if (!declarations.empty()) {
    return get_common_factor(source.path, declarations, "--positive up or --positive down");
  }
  check_default_direction(source.path, band);
  return std::nullopt;
}

}  // namespace

ElevationDecoder::ElevationDecoder(const RasterSource& source, GDALRasterBand& band,
                                   const OGRSpatialReference& reference)
    : source_(source),
      sign_(determine_sign(source, band, reference)),
      metres_per_value_(determine_metres_per_value(source, band, reference)),
      packing_(source.packing.value_or(Packing{band.GetScale(), band.GetOffset()})) {
  check_accepted_input(source, source.path, band);
  require(std::isnormal(packing_.scale) && std::isfinite(packing_.offset),
          "the scale {} and offset {} of '{}' are invalid; pass --scale with a finite FACTOR other "
          "than 0, and a finite OFFSET",
          packing_.scale, packing_.offset, source.path);
  const double factor = sign_.value_or(1) * metres_per_value_.value_or(1);
  scale_ = packing_.scale * factor;
  offset_ = packing_.offset * factor;
}

double ElevationDecoder::decode_value(double stored_value) const {
  const bool is_missing = source_.no_data_value && static_cast<float>(*source_.no_data_value) ==
                                                       static_cast<float>(stored_value);
  // Adding 0 turns the -0 of a negated value into 0, so that equal terrains have equal checksums.
  return is_missing ? NAN : stored_value * scale_ + offset_ + 0.0;
}

void ElevationDecoder::check_mosaic_source(const std::string& name, GDALRasterBand& band) const {
  check_accepted_input(source_, name, band);
  const Packing packing{band.GetScale(), band.GetOffset()};
  require(source_.packing || is_same_packing(packing, {}) || is_same_packing(packing, packing_),
          "'{}' lacks the scale {} and offset {} of its source '{}', and may or may not have "
          "unpacked its values; pass --scale FACTOR,OFFSET, which is 1,0 if it has",
          source_.path, packing.scale, packing.offset, name);
  const OGRSpatialReference reference = read_declared_system(*band.GetDataset()).reference;
  const auto check_declarations = [&](const std::vector<Declaration>& declarations,
                                      std::optional<double> factor, const char* difference) {
    for (const Declaration& declaration : declarations) {
      require(is_same_factor(declaration.factor, factor.value_or(1)),
              "'{}' and its source '{}', which declares {}, differ in {}", source_.path, name,
              declaration.description, difference);
    }
    return factor || !declarations.empty();
  };
  if (source_.positive_direction.empty() &&
      !check_declarations(list_direction_declarations(name, band, reference), sign_,
                          "direction; pass --positive up or --positive down")) {
    check_default_direction(name, band);
  }
  if (source_.elevation_unit.empty() &&
      !check_declarations(list_unit_declarations(name, band, reference), metres_per_value_,
                          "unit; convert all sources to one unit, and pass --elevation-units") &&
      !is_mosaic(*band.GetDataset())) {
    check_default_unit(source_, name, band, reference);
  }
}

}  // namespace tidemark::flood
