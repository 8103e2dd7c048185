// tidemark-flood: a storm surge on real terrain.
#include <fmt/format.h>

#include <cmath>
#include <cstring>

#include "common/decimal_options.h"
#include "flood/flood_options.h"
#include "flood/raster/flood_map.h"

namespace tidemark::flood {
namespace {

constexpr int64_t kMaxStepCount = 10'000'000;
constexpr int64_t kProgressLineCount = 10;
// Allowance for the water that wind and reflection add to the surge.
constexpr double kSetupAllowanceM = 10;

// Every rank reads the raster, and only rank 0 prints the warnings later. A refusal ends the job
// before that, so it prints them at once.
Raster read_with_deferred_warnings(RasterSource source, std::vector<std::string>& warnings) try {
  source.report_warning = [&](const std::string& message) {
    if (std::ranges::count(warnings, message) == 0) warnings.push_back(message);
  };
  return read_raster(source);
} catch (const std::exception&) {
  std::ranges::for_each(warnings, print_warning);
  throw;
}

std::string format_area(double area_m2) {
  if (area_m2 >= 1e6) return fmt::format("{:.{}f} km²", area_m2 / 1e6, area_m2 < 1e7 ? 2 : 1);
  return area_m2 >= 100 ? fmt::format("{:.0f} m²", area_m2) : fmt::format("{:.3g} m²", area_m2);
}

class FloodRun {
 public:
  explicit FloodRun(const FloodOptions& options)
      : options_(options),
        terrain_(read_with_deferred_warnings(options.source, warnings_), options.refinement,
                 options.depth_limit_m) {
    const double duration_s = options.duration_hours * 3600;
    const double speed = options.wind_speed_m_s;
    const double direction = options.wind_direction_degrees;
    model_ = {.terrain = &terrain_,
              .cell_width_m = terrain_.get_geometry().compute_cell_width_m(),
              .cell_height_m = terrain_.get_geometry().compute_cell_height_m(),
              .manning_coefficient = options.manning_coefficient,
              .storm = {.duration_s = duration_s,
                        .peak_surge_m = options.surge_m,
                        .peak_east_wind_m_s = speed * compute_cosine(direction + 90),
                        .peak_south_wind_m_s = speed * compute_cosine(direction)}};
    const double max_time_step_s =
        compute_stable_time_step(model_.cell_width_m, model_.cell_height_m,
                                 terrain_.get_max_depth_m() + options.surge_m + kSetupAllowanceM);
    const double step_count = std::ceil(duration_s / max_time_step_s);
    if (!(step_count <= kMaxStepCount)) {
      throw std::runtime_error(fmt::format(
          "--hours {} needs {:.0f} steps with cells of {:.3g} m and the limit is {}; check "
          "--units, --refine and --depth-limit",
          options.duration_hours, step_count, model_.cell_width_m, kMaxStepCount));
    }
    schedule_.step_count = step_count;
    model_.time_step_s = duration_s / step_count;
  }

  int solve_and_report() const {
    const StepObserver observer = [this](int64_t step) { print_progress(step); };
    const ResultHandler handler = [this](const RunResult& result, const GridView& grid) {
      return report_result(result, grid);
    };
    if (!options_.is_serial) {
      return solve_on_shared_memory(model_, schedule_, options_.solver, observer, handler);
    }
    const PrivateGrid grid(terrain_.get_extent());
    return handler(solve_serially(model_, grid.get_view(), schedule_, observer), grid.get_view());
  }

 private:
  // Creates the directory if necessary.
  std::string prepare_output_path(const char* extension) const {
    const std::filesystem::path& directory = options_.output_directory;
    std::filesystem::create_directories(directory);
    check_system_call(::access(directory.c_str(), W_OK),
                      "--output-directory " + directory.string());
    return std::filesystem::absolute(directory / "max_flood_depth").replace_extension(extension);
  }

  void print_grid() const {
    const Geometry& geometry = terrain_.get_geometry();
    fmt::print(
        "Grid: {} x {} cells of {:.4g} x {:.4g} m, coordinates {}, sea up to {:.4g} m deep\n",
        geometry.column_count, geometry.row_count, model_.cell_width_m, model_.cell_height_m,
        geometry.is_geographic ? "in degrees" : "projected", terrain_.get_max_depth_m());
    fmt::print("Storm: {} h in {} steps of {:.3g} s\n", options_.duration_hours,
               schedule_.step_count, model_.time_step_s);
    if (options_.surge_m > 0 && !terrain_.has_open_boundary()) {
      fmt::print("No sea touches the grid's edge, so --surge {} has no effect\n", options_.surge_m);
    }
  }

  void print_progress(int64_t step) const {
    if (step == 0) {
      prepare_output_path("png");  // An unusable directory fails before the run, not after it.
      std::ranges::for_each(warnings_, print_warning);
      print_grid();
    } else if (step * kProgressLineCount % schedule_.step_count < kProgressLineCount) {
      fmt::print("step {} of {} ({}%), hour {:.4g}\n", step, schedule_.step_count,
                 100 * step / schedule_.step_count, step * model_.time_step_s / 3600);
    }
  }

  bool matches_serial_run(const RunResult& result, const GridView& grid) const {
    const PrivateGrid storage(terrain_.get_extent());
    const GridView& expected = storage.get_view();
    const RunResult expected_result = solve_serially(model_, expected, schedule_);
    const auto has_equal_bits = [&](const double* first, const double* second) {
      return std::memcmp(first, second, grid.extent.count_cells() * sizeof(double)) == 0;
    };
    const auto has_equal_level = [&](const TimeLevel& first, const TimeLevel& second) {
      return std::ranges::equal(first.get_arrays(), second.get_arrays(), has_equal_bits);
    };
    return result.compute_checksum() == expected_result.compute_checksum() &&
           has_equal_bits(grid.max_depth, expected.max_depth) &&
           std::ranges::equal(grid.levels, expected.levels, has_equal_level);
  }

  std::string describe_flooding(const Raster& flood_depth) const {
    int64_t flooded_count = 0;
    float max_depth_m = 0;
    for (const float depth : flood_depth.values) {
      flooded_count += depth >= options_.flood_threshold_m;
      if (depth > max_depth_m) max_depth_m = depth;
    }
    return fmt::format("{} flooded by {} m or more, up to {:.3g} m deep",
                       format_area(flooded_count * model_.cell_width_m * model_.cell_height_m),
                       options_.flood_threshold_m, max_depth_m);
  }

  int report_result(const RunResult& result, const GridView& grid) const {
    const Raster flood_depth = terrain_.extract_flood_depth(grid);
    const std::string flooding = describe_flooding(flood_depth);
    fmt::print("Land: {}\nChecksum: {:016x}\nSteps per hour: {:.0f} (workers: {})\n", flooding,
               result.compute_checksum(), result.compute_steps_per_hour(), result.worker_count);
    if (options_.compares_with_serial) {
      const bool matches = matches_serial_run(result, grid);
      fmt::print("Comparison with the serial run: {}\n",
                 matches ? "identical, bit for bit" : "DIFFERENT");
      if (!matches) return 1;
    }
    const std::string geotiff_path = prepare_output_path("tif");
    const std::string png_path = prepare_output_path("png");
    const std::string name = options_.title.empty()
                                 ? std::filesystem::path(options_.source.path).filename().string()
                                 : options_.title;
    write_geotiff(geotiff_path, flood_depth);
    write_flood_map(png_path, terrain_, flood_depth, options_.flood_threshold_m,
                    {"Maximum flood depth: " + name,
                     fmt::format("{} h storm, {} m surge, wind {} m/s from {}°: {}",
                                 options_.duration_hours, options_.surge_m, options_.wind_speed_m_s,
                                 options_.wind_direction_degrees, flooding)});
    fmt::print("GeoTIFF: {}\nPicture: {}\n", geotiff_path, png_path);
    return 0;
  }

  const FloodOptions& options_;
  std::vector<std::string> warnings_;
  RasterTerrain terrain_;
  Model model_;
  Schedule schedule_;
};

}  // namespace
}  // namespace tidemark::flood

int main(int argument_count, char** arguments) try {
  using namespace tidemark::flood;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  CLI::App parser("Floods a coast with a storm surge, under `tidemark run` or with --serial.");
  FloodOptions options;
  add_flood_options(parser, options);
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  return FloodRun(options).solve_and_report();
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-flood: {}\n", error.what());
  return 1;
}
