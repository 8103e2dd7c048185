// The command line of tidemark-flood.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <string>

#include "flood/raster/raster.h"
#include "flood/solver/shared_solver.h"

namespace tidemark::flood {

struct FloodOptions {
  RasterSource source;
  int refinement = 1;
  double depth_limit_m = 12'000;
  double duration_hours = 12;
  double surge_m = 3;
  double wind_speed_m_s = 40;
  double wind_direction_degrees = 180;
  double manning_coefficient = 0.025;
  double flood_threshold_m = 0.1;
  std::filesystem::path output_directory = "flood-output";
  std::string title;
  SolverOptions solver{.compares_rank_inputs = true};
  bool is_serial = false;
  bool compares_with_serial = false;
};

void add_flood_options(CLI::App& parser, FloodOptions& options);

}  // namespace tidemark::flood
