#include "flood/raster/georeference.h"

#include <fmt/ranges.h>

#include <cmath>
#include <numbers>

#include "flood/raster/gdal_scope.h"
#include "flood/raster/length_units.h"

namespace tidemark::flood {
namespace {

constexpr double kMetresPerDegree = 111'195;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

bool fits_globe(const Geometry& geometry) {
  const double max_latitude = 90 + geometry.cell_height;
  return std::abs(geometry.west) <= 361 && geometry.get_east() - geometry.west <= 362 &&
         geometry.get_south() >= -max_latitude && geometry.north <= max_latitude;
}

// Most ASCII grids declare no unit. A default applies only where the other unit is impossible:
// degrees beyond the globe, or a model in metres with cells of a few millimetres far from 0,0.
std::string select_default_unit(const RasterSource& source, const Geometry& geometry) {
  constexpr double kMinCellSizeM = 0.005;
  const bool is_near_origin = geometry.west < 1 && geometry.get_east() > -1 &&
                              geometry.get_south() < 1 && geometry.north > -1;
  require(!fits_globe(geometry) || (geometry.cell_width < kMinCellSizeM && !is_near_origin),
          "'{}' has no coordinate system, and its cells of {:.6g} from {:.10g},{:.10g} can be in "
          "either unit; pass --units degrees or --units metres",
          source.path, geometry.cell_width, geometry.west, geometry.get_south());
  const char* unit = fits_globe(geometry) ? kDegrees : "metres";
  source.report_warning(
      fmt::format("'{}' declares no coordinate unit; using the default for its extent, --units {}",
                  source.path, unit));
  return unit;
}

// Takes the unit from --units, the coordinate variables or `reference`, in this order, and makes
// `reference` consistent with it.
void determine_units(const RasterSource& source, const RasterAxes& axes,
                     OGRSpatialReference& reference, Geometry& geometry) {
  std::string unit = source.coordinate_unit.empty() ? axes.unit : source.coordinate_unit;
  if (unit.empty() && reference.IsEmpty()) unit = select_default_unit(source, geometry);
  geometry.is_geographic =
      unit.empty() ? reference.IsGeographic() != 0 : EQUAL(unit.c_str(), kDegrees);
  if (!reference.IsEmpty() && geometry.is_geographic != (reference.IsGeographic() != 0)) {
    require(!source.coordinate_unit.empty(),
            "'{}' has coordinates in '{}' and the coordinate system '{}'; pass --units or --crs",
            source.path, unit, reference.GetName());
    reference.Clear();
  }
  if (geometry.is_geographic) {
    require(!unit.empty() || std::abs(reference.GetAngularUnits() / kRadiansPerDegree - 1) < 1e-6,
            "'{}' has angles that are not in degrees; reproject it with gdalwarp", source.path);
    require(fits_globe(geometry),
            "'{}' spans x {} to {} and y {} to {}, which are not degrees; pass --units metres",
            source.path, geometry.west, geometry.get_east(), geometry.get_south(), geometry.north);
    return;
  }
  const std::optional<double> metres =
      unit.empty() ? reference.GetLinearUnits() : parse_length_unit(unit);
  require(metres.has_value(),
          "the coordinate unit '{:.40}' of '{}' is unknown; pass --units with degrees, m, km, ft "
          "or us-ft",
          unit, source.path);
  geometry.metres_per_x_unit = geometry.metres_per_y_unit = *metres;
  if (reference.IsProjected() != 0 && std::abs(reference.GetLinearUnits() / *metres - 1) > 1e-5) {
    reference.SetLinearUnitsAndUpdateParameters(unit.c_str(), *metres);
  }
}

// Restricts `geometry` to the window, and returns the selected cells.
Rectangle apply_window(const RasterSource& source, Geometry& geometry) {
  if (!source.window) return {{0, geometry.row_count}, {0, geometry.column_count}};
  const auto [west, south, east, north] = *source.window;
  require(west < east && south < north,
          "--window {} needs WEST < EAST and SOUTH < NORTH in WEST,SOUTH,EAST,NORTH",
          fmt::join(*source.window, ","));
  const std::string extent = fmt::format("{:.10g},{:.10g},{:.10g},{:.10g}", geometry.west,
                                         geometry.get_south(), geometry.get_east(), geometry.north);
  // Longitudes from -180 to 180 select from a raster that runs from 0 to 360, and conversely.
  if (geometry.is_geographic && west + east < 2 * geometry.west) geometry.west -= 360;
  if (geometry.is_geographic && west + east > 2 * geometry.get_east()) geometry.west += 360;
  const auto select_cells = [&](double begin, double end, int64_t count) {
    require(begin > -1 && end < count + 1 && begin < count && end > 0,
            "--window {} is not inside the extent {} of '{}'", fmt::join(*source.window, ","),
            extent, source.path);
    constexpr double kRoundingTolerance = 1e-6;
    const auto first = static_cast<int64_t>(begin + kRoundingTolerance);
    const auto last = static_cast<int64_t>(end - kRoundingTolerance);
    return Range{std::min(first, count - 1), std::min(std::max(first, last) + 1, count)};
  };
  const Rectangle cells{
      select_cells((geometry.north - north) / geometry.cell_height,
                   (geometry.north - south) / geometry.cell_height, geometry.row_count),
      select_cells((west - geometry.west) / geometry.cell_width,
                   (east - geometry.west) / geometry.cell_width, geometry.column_count)};
  geometry.west += cells.columns.begin * geometry.cell_width;
  geometry.north -= cells.rows.begin * geometry.cell_height;
  geometry.row_count = cells.rows.size();
  geometry.column_count = cells.columns.size();
  return cells;
}

// Returns the angle on the globe between the directions from point 0 to points 1 and 2.
double compute_angle_degrees(const std::array<double, 3>& longitudes,
                             const std::array<double, 3>& latitudes) {
  // Chords, unlike differences of longitude, are also accurate at a pole.
  const auto compute_chord = [&](int from, int to) {
    const auto compute_half_sine = [&](const std::array<double, 3>& angles) {
      return std::sin((angles[to] - angles[from]) / 2 * kRadiansPerDegree);
    };
    const double cosines = compute_cosine(latitudes[from]) * compute_cosine(latitudes[to]);
    return std::hypot(compute_half_sine(latitudes),
                      compute_half_sine(longitudes) * std::sqrt(std::abs(cosines)));
  };
  const double x = compute_chord(0, 1);
  const double y = compute_chord(0, 2);
  const double diagonal = compute_chord(1, 2);
  return std::acos((x * x + y * y - diagonal * diagonal) / (2 * x * y)) / kRadiansPerDegree;
}

// A projection's metres need not be those on the ground: Web Mercator doubles them at 60 degrees of
// latitude. Applies the scale at the centre, in whole percent, so that the last bits of PROJ's
// results, which depend on the CPU, do not reach the model.
void apply_projection_scale(const std::string& path, const OGRSpatialReference& projection,
                            Geometry& geometry) {
  OGRSpatialReference globe;
  globe.SetWellKnownGeogCS("CRS84");
  globe.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  const std::unique_ptr<OGRCoordinateTransformation> transformation(
      OGRCreateCoordinateTransformation(&projection, &globe));
  // The centre, and the points at this projected distance along each axis.
  constexpr double kStepM = 100;
  const double step = kStepM / projection.GetLinearUnits();
  const double centre_x = (geometry.west + geometry.get_east()) / 2;
  const double centre_y = (geometry.north + geometry.get_south()) / 2;
  std::array x{centre_x, centre_x + step, centre_x};
  std::array y{centre_y, centre_y, centre_y + step};
  const bool is_located = transformation && transformation->Transform(3, x.data(), y.data()) != 0;
  const auto compute_scale = [&](int index) {
    const double east_degrees = std::remainder(x[index] - x[0], 360) * compute_cosine(y[0]);
    const double scale = std::hypot(east_degrees, y[index] - y[0]) * kMetresPerDegree / kStepM;
    require(is_located && std::isfinite(scale) && scale >= 0.01,
            "the centre {},{} of '{}' is outside its projection; pass --units metres", centre_x,
            centre_y, path);
    // A sphere's distances differ from the ellipsoid's by up to 0.6%.
    return std::abs(scale - 1) < 0.01 ? 1 : std::round(scale * 100) / 100;
  };
  geometry.metres_per_x_unit *= compute_scale(1);
  geometry.metres_per_y_unit *= compute_scale(2);
  // The model's cells are rectangles. At this shear their area is 1% too large.
  constexpr double kMaxShearDegrees = 8;
  const double angle_degrees = compute_angle_degrees(x, y);
  require(std::abs(angle_degrees - 90) <= kMaxShearDegrees,
          "the axes of the projection '{}' meet at {:.0f} degrees on the ground at the centre of "
          "'{}'; reproject the raster with gdalwarp, for example to its UTM zone",
          projection.GetName(), angle_degrees, path);
}

}  // namespace

double compute_cosine(double angle_degrees) {
  const double radians = std::remainder(angle_degrees, 360) * kRadiansPerDegree;
  double sum = 1;
  for (int order = 30; order > 0; order -= 2) {
    sum = 1 - sum * radians * radians / (order * (order - 1));
  }
  return sum;
}

double Geometry::compute_cell_width_m() const {
  if (!is_geographic) return cell_width * metres_per_x_unit;
  return cell_width * kMetresPerDegree * compute_cosine((north + get_south()) / 2);
}

double Geometry::compute_cell_height_m() const {
  return cell_height * (is_geographic ? kMetresPerDegree : metres_per_y_unit);
}

std::string find_projection_file(const std::string& raster_path) {
  for (const char* extension : {"prj", "PRJ"}) {
    std::string path = CPLResetExtension(raster_path.c_str(), extension);
    VSIStatBufL status;
    if (VSIStatL(path.c_str(), &status) == 0) return path;
  }
  return "";
}

OGRSpatialReference read_coordinate_system(const RasterSource& source,
                                           const DeclaredSystem& declared_system) {
  OGRSpatialReference reference;
  if (!source.coordinate_system.empty()) {
    const std::array<const char*, 2> options{"ALLOW_NETWORK_ACCESS=NO", nullptr};
    require(
        reference.SetFromUserInput(source.coordinate_system.c_str(), options.data()) == OGRERR_NONE,
        "--crs '{:.80}' is not a coordinate system; expected a code such as EPSG:32616, WKT "
        "or a .prj file",
        source.coordinate_system);
  } else if (!declared_system.reference.IsEmpty()) {
    reference = declared_system.reference;
  } else {
    require(declared_system.unreadable_mapping_name.empty() || !source.coordinate_unit.empty(),
            "the grid mapping '{}' of '{}' has no readable crs_wkt; pass --crs",
            declared_system.unreadable_mapping_name, source.path);
    const std::string projection_path = find_projection_file(source.path);
    require(projection_path.empty(),
            "GDAL reads no coordinate system for '{}' from '{}'; pass --crs, or remove that file",
            source.path, projection_path);
  }
  // A geotransform has x first, whatever mapping the driver reports.
  reference.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  for (int index = 0; index < reference.GetAxesCount(); ++index) {
    OGRAxisOrientation orientation = OAO_Other;
    reference.GetAxis(nullptr, index, &orientation);
    require(orientation != OAO_West,
            "the coordinate system '{}' of '{}' has an axis that points west; reproject the "
            "raster with gdalwarp",
            reference.GetName(), source.path);
  }
  return reference;
}

Selection locate_cells(const RasterSource& source, const RasterAxes& axes,
                       OGRSpatialReference reference) {
  Geometry geometry{.row_count = axes.y.cell_count,
                    .column_count = axes.x.cell_count,
                    .west = std::min(axes.x.origin, axes.x.end),
                    .north = std::max(axes.y.origin, axes.y.end),
                    .cell_width = std::abs(axes.x.spacing),
                    .cell_height = std::abs(axes.y.spacing)};
  // Results are depths in metres, so they must not inherit the vertical coordinate system.
  if (reference.GetAxesCount() == 3) reference.DemoteTo2D(nullptr);
  determine_units(source, axes, reference, geometry);
  const Rectangle cells = apply_window(source, geometry);
  if (source.coordinate_unit.empty() && reference.IsProjected() != 0) {
    apply_projection_scale(source.path, reference, geometry);
  }
  char* text = nullptr;
  if (!reference.IsEmpty() && reference.exportToWkt(&text) == OGRERR_NONE) {
    geometry.coordinate_system = text;
  }
  CPLFree(text);
  return {geometry, cells};
}

}  // namespace tidemark::flood
