// tidemark-bench: the flood workload on Tidemark, or serially.
#include <fmt/format.h>

#include <iostream>

#include "common/decimal_options.h"
#include "flood/solver/solver_arguments.h"
#include "workloads/flood_benchmark/workload.h"

int main(int argument_count, char** arguments) try {
  using namespace tidemark;
  CLI::App parser("Runs the flood workload under `tidemark run` and prints one JSON line.");
  bench::WorkloadOptions options;
  flood::SolverOptions solver_options;
  bool is_serial = false;
  int64_t progress_interval = 0;
  bench::add_workload_options(parser, options);
  flood::add_solver_flags(parser, solver_options, is_serial);
  parser
      .add_option("--progress", progress_interval, "Print `step N` to stderr every this many steps")
      ->check(CLI::NonNegativeNumber);
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  solver_options.layout = options.layout;
  solver_options.reports_grid = false;

  const bench::Workload workload(options);
  const flood::Model& model = workload.get_model();
  const auto print_progress = [&](int64_t step) {
    if (progress_interval > 0 && step % progress_interval == 0) {
      fmt::print(stderr, "step {}\n", step);
    }
  };
  const auto print_result = [&](const flood::RunResult& result, const flood::GridView&) {
    std::cout << workload.describe_result(is_serial ? "serial" : "tidemark", result) << std::endl;
    return 0;
  };
  if (!is_serial) {
    return flood::solve_on_shared_memory(model, workload.get_schedule(), solver_options,
                                         print_progress, print_result);
  }
  const flood::PrivateGrid grid(model.terrain->get_extent());
  return print_result(
      flood::solve_serially(model, grid.get_view(), workload.get_schedule(), print_progress),
      grid.get_view());
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-bench: {}\n", error.what());
  return 1;
}
