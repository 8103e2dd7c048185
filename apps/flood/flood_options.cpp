#include "flood/flood_options.h"

#include <fmt/format.h>

#include "flood/solver/solver_arguments.h"

namespace tidemark::flood {
namespace {

// Unlike CLI::Range, rejects NaN.
CLI::Validator create_range_check(double min, double max) {
  const std::string description = fmt::format("from {} to {}", min, max);
  return {[=](const std::string& text) {
            const double value = std::strtod(text.c_str(), nullptr);
            return value >= min && value <= max ? "" : text + " is not a number " + description;
          },
          description};
}

void add_raster_options(CLI::App& parser, RasterSource& source) {
  parser.add_option("raster", source.path, "Elevations in a GDAL format, or a GeoClaw grid")
      ->required();
  parser
      .add_option_function<std::array<double, 4>>(
          "--window", [&source](const auto& window) { source.window = window; },
          "Part of the raster, in its coordinates")
      ->delimiter(',')
      ->option_text("WEST,SOUTH,EAST,NORTH");
  parser.add_option("--variable", source.variable, "Variable of a file that has several");
  parser.add_option("--band", source.band_number, "Band with the elevations; by default 1");
  parser.add_option("--crs", source.coordinate_system,
                    "Coordinate system, as in EPSG:32616; by default from the file");
  parser.add_option("--units", source.coordinate_unit,
                    "Unit of the coordinates: degrees, m, km, ft, ...; by default from the file");
  parser.add_option("--elevation-units", source.elevation_unit,
                    "Unit of the values: m, cm, ft, us-ft, ...; by default from the file, or m");
  parser
      .add_option_function<std::array<double, 2>>(
          "--scale",
          [&source](const auto& terms) {
            source.packing = {terms[0], terms[1]};
          },
          "A stored value stands for value * FACTOR + OFFSET; by default from the file")
      ->delimiter(',')
      ->option_text("FACTOR,OFFSET");
  parser
      .add_option("--positive", source.positive_direction,
                  "Direction in which the values increase; by default from the file, or up")
      ->transform(CLI::IsMember({"up", "down"}, CLI::ignore_case));
  parser.add_option("--no-data", source.no_data_value,
                    "A further stored value that marks missing cells; nan if there is none");
}

}  // namespace

void add_flood_options(CLI::App& parser, FloodOptions& options) {
  const auto add_number = [&](const char* name, auto& value, double min, double max,
                              const char* description) {
    parser.add_option(name, value, description)
        ->capture_default_str()
        ->check(create_range_check(min, max));
  };
  add_raster_options(parser, options.source);
  add_number("--refine", options.refinement, 1, 1000, "Cells per raster cell along each axis");
  add_number("--depth-limit", options.depth_limit_m, 1, 12'000,
             "Raise deeper sea to this depth in metres, which permits longer time steps");
  add_number("--hours", options.duration_hours, 0.001, 1000, "Duration of the storm and the run");
  add_number("--surge", options.surge_m, 0, 20, "Peak water level at the open boundary, in metres");
  add_number("--wind-speed", options.wind_speed_m_s, 0, 100, "Peak wind speed in m/s");
  add_number("--wind-from", options.wind_direction_degrees, 0, 360,
             "Direction that the wind comes from, in degrees clockwise from north");
  add_number("--manning", options.manning_coefficient, 0, 1, "Manning's friction coefficient");
  add_number("--flood-threshold", options.flood_threshold_m, 0.001, 10,
             "Land counts as flooded from this depth in metres; it also scales the legend");
  parser.add_option("--output-directory", options.output_directory, "For the GeoTIFF and the PNG")
      ->capture_default_str();
  parser.add_option("--title", options.title,
                    "Place name in the picture; by default the file name");
  parser.add_flag("--compare-serial", options.compares_with_serial,
                  "Repeat the run serially, and fail unless every bit is equal");
  add_layout_option(parser, options.solver.layout);
  add_solver_flags(parser, options.solver, options.is_serial);
}

}  // namespace tidemark::flood
