// Command-line options that the programs built on the solver share.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "flood/solver/shared_solver.h"

namespace tidemark::flood {

inline void add_layout_option(CLI::App& parser, Layout& layout) {
  parser
      .add_option_function<std::string>(
          "--layout",
          [&layout](const std::string& name) { layout = get_layouts_by_name().at(name); },
          "Shape of each worker's part")
      ->transform(CLI::IsMember(get_layouts_by_name(), CLI::ignore_case))
      ->default_str("rows");
}

inline void add_solver_flags(CLI::App& parser, SolverOptions& options, bool& is_serial) {
  parser.add_flag("--serial", is_serial, "Run in this process alone, without Tidemark nodes");
  CLI::Option* const initialization =
      parser.add_flag("--initialize-on-rank-zero", options.initializes_on_rank_zero,
                      "Rank 0 initializes the whole grid, instead of each rank its own part");
  CLI::Option* const tiled = parser.add_flag_callback(
      "--tiled", [&options] { options.storage = ArrayStorage::kTiled; },
      "Declare each worker's part and halo with tiled arrays");
  CLI::Option* const compact = parser.add_flag_callback(
      "--compact", [&options] { options.storage = ArrayStorage::kCompact; },
      "The same, with compact storage");
  initialization->excludes(tiled, compact);
  tiled->excludes(compact);
  parser.add_flag("--plain", options.is_plain,
                  "Run without TDM_RESTARTABLE, so that only automatic restart continues a rank");
}

}  // namespace tidemark::flood
