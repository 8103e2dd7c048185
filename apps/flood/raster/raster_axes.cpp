#include "flood/raster/raster_axes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <regex>

#include "flood/raster/array_variable.h"
#include "flood/raster/declared_system.h"
#include "flood/raster/gdal_scope.h"
#include "flood/raster/length_units.h"

namespace tidemark::flood {
namespace {

enum class Direction { kUnknown, kX, kY };

// Uses the attributes of the CF conventions, and then the variable's name.
Direction identify_direction(const GDALMDArray& coordinates) {
  const std::regex x_pattern("x|degrees?_?e(ast)?|.*longitude|long?|projection_x.*|east(ing)?",
                             std::regex::icase);
  const std::regex y_pattern("y|degrees?_?n(orth)?|.*latitude|lat|projection_y.*|north(ing)?",
                             std::regex::icase);
  for (const std::string& label :
       {coordinates.GetUnit(), read_text_attribute(coordinates, "standard_name"),
        read_text_attribute(coordinates, "axis"), coordinates.GetName()}) {
    if (std::regex_match(label, x_pattern)) return Direction::kX;
    if (std::regex_match(label, y_pattern)) return Direction::kY;
  }
  return Direction::kUnknown;
}

std::string identify_unit(const GDALMDArray& coordinates) {
  const std::string& unit = coordinates.GetUnit();
  if (!unit.empty()) return STARTS_WITH_CI(unit.c_str(), "deg") ? kDegrees : unit;
  const std::regex angle_pattern("long?|lat|.*longitude|.*latitude", std::regex::icase);
  const bool is_angle =
      std::regex_match(coordinates.GetName(), angle_pattern) ||
      std::regex_match(read_text_attribute(coordinates, "standard_name"), angle_pattern);
  return is_angle ? kDegrees : "";
}

Axis read_regular_axis(const std::string& path, const GDALMDArray& coordinates) {
  const size_t count = coordinates.GetTotalElementsCount();
  require(count >= 2, "coordinate '{}' of '{}' has {} values, so it gives no cell size",
          coordinates.GetName(), path, count);
  std::vector<double> centres(count);
  const GUInt64 start_index = 0;
  require(
      coordinates.GetUnscaled()->Read(&start_index, &count, nullptr, nullptr,
                                      GDALExtendedDataType::Create(GDT_Float64), centres.data()),
      "cannot read coordinate '{}' of '{}': {}", coordinates.GetName(), path, CPLGetLastErrorMsg());
  const double spacing = (centres.back() - centres.front()) / (count - 1);
  for (size_t index = 0; index < count; ++index) {
    const double expected = centres.front() + index * spacing;
    // Coordinates are often rounded to a few decimals or to single precision.
    const double tolerance = 0.05 * std::abs(spacing) + FLT_EPSILON * std::abs(expected);
    require(spacing != 0 && std::abs(centres[index] - expected) <= tolerance,
            "coordinate '{}' of '{}' is not evenly spaced: index {} is {:.10g} instead of {:.10g}; "
            "resample the file to a regular grid",
            coordinates.GetName(), path, index, centres[index], expected);
  }
  return {std::ssize(centres), centres.front() - spacing / 2, spacing,
          centres.back() + spacing / 2};
}

// Returns null if that dimension has no one-dimensional coordinate variable.
std::shared_ptr<GDALMDArray> find_coordinates(const ArrayVariable& variable,
                                              size_t index_from_end) {
  if (!variable.array || variable.array->GetDimensionCount() < 2) return nullptr;
  auto coordinates =
      variable.array->GetDimensions().rbegin()[index_from_end]->GetIndexingVariable();
  return coordinates && coordinates->GetDimensionCount() == 1 ? coordinates : nullptr;
}

bool has_curvilinear_coordinates(const GDALMDArray& variable) {
  return std::ranges::any_of(variable.GetCoordinateVariables(), [](const auto& coordinates) {
    return coordinates->GetDimensionCount() >= 2;
  });
}

// GDAL's geotransform of a variable takes the last dimension as x, ignores the units of the
// coordinates and checks their spacing at three indices only.
RasterAxes read_variable_axes(const RasterSource& source, const ArrayVariable& variable) {
  require(variable.array && variable.array->GetDimensionCount() >= 2,
          "cannot read the dimensions of the variable of '{}'", source.path);
  const auto get_coordinates = [&](size_t index_from_end) {
    auto coordinates = find_coordinates(variable, index_from_end);
    require(coordinates != nullptr,
            "dimension '{}' of '{}' has no coordinate variable; resample a curvilinear grid with "
            "gdalwarp, or set the extent with gdal_translate -a_ullr",
            variable.array->GetDimensions().rbegin()[index_from_end]->GetName(), source.path);
    return coordinates;
  };
  auto x = get_coordinates(0);
  auto y = get_coordinates(1);
  const Direction inner = identify_direction(*x);
  const Direction outer = identify_direction(*y);
  require(inner != outer && inner != Direction::kUnknown && outer != Direction::kUnknown,
          "the last dimensions '{}' and '{}' of '{}' are not declared as x and y; give their "
          "coordinate variables the attributes axis=\"X\" and axis=\"Y\"",
          y->GetName(), x->GetName(), source.path);
  const bool is_transposed = inner == Direction::kY;
  if (is_transposed) std::swap(x, y);
  const std::string x_unit = identify_unit(*x);
  const std::string y_unit = identify_unit(*y);
  require(!source.coordinate_unit.empty() || x_unit == y_unit ||
              parse_length_unit(x_unit).value_or(NAN) == parse_length_unit(y_unit),
          "'{}' has x in '{}' and y in '{}'; pass --units if both have one unit", source.path,
          x_unit, y_unit);
  require(!source.coordinate_unit.empty() || !x_unit.empty() ||
              !has_curvilinear_coordinates(*variable.array),
          "'{}' has two-dimensional coordinates, and no unit of x and y; resample a curvilinear "
          "grid with gdalwarp, or pass --units if x and y are distances",
          source.path);
  return {read_regular_axis(source.path, *x), read_regular_axis(source.path, *y), is_transposed,
          x_unit};
}

}  // namespace

void check_source_axes(const RasterSource& source, const OGRSpatialReference& reference,
                       const std::string& name, GDALDataset& dataset, bool is_geolocated) {
  const ArrayVariable variable = open_array_variable(dataset);
  if (!variable.array) return;
  const auto [own_reference, unreadable_mapping_name] = read_declared_system(dataset);
  require(!reference.IsEmpty() || !source.coordinate_unit.empty() ||
              (own_reference.IsProjected() == 0 && unreadable_mapping_name.empty()),
          "the source '{}' of '{}' has a projection, which the VRT does not declare; pass --crs",
          name, source.path);
  const auto coordinates = find_coordinates(variable, 0);
  if (!coordinates) return;
  require(identify_direction(*coordinates) != Direction::kY,
          "the source '{}' of '{}' has y as its last dimension, which a VRT takes as x; pass that "
          "file itself, or transpose it",
          name, source.path);
  for (const auto& axis : {coordinates, find_coordinates(variable, 1)}) {
    if (!is_geolocated && axis && axis->GetTotalElementsCount() > 2) read_regular_axis(name, *axis);
  }
  const std::optional<double> metres = parse_length_unit(coordinates->GetUnit());
  const double assumed_metres =
      (dataset.GetSpatialRef() != nullptr ? own_reference : reference).GetLinearUnits();
  require(
      !source.coordinate_unit.empty() || !metres || std::abs(*metres / assumed_metres - 1) < 1e-5,
      "the source '{}' of '{}' has coordinates in '{}', which the VRT does not declare; pass "
      "--units",
      name, source.path, coordinates->GetUnit());
}

RasterAxes read_axes(const RasterSource& source, GDALDataset& dataset) {
  const ArrayVariable variable = open_array_variable(dataset);
  if (EQUAL(dataset.GetDriverName(), "netCDF") ||
      (find_coordinates(variable, 0) && find_coordinates(variable, 1))) {
    return read_variable_axes(source, variable);
  }
  std::array<double, 6> transform{};
  require(dataset.GetGeoTransform(transform.data()) == CE_None,
          "'{}' has no cell size; set its extent with gdal_translate -a_ullr", source.path);
  require(std::isnormal(transform[1] * transform[5]) && transform[2] == 0 && transform[4] == 0 &&
              std::isfinite(transform[0] + transform[3]),
          "'{}' has geotransform {}; resample it to a north-up grid with gdalwarp", source.path,
          fmt::join(transform, ","));
  return {{dataset.GetRasterXSize(), transform[0], transform[1]},
          {dataset.GetRasterYSize(), transform[3], transform[5]}};
}

}  // namespace tidemark::flood
