// tidemark-mesh: shallow water on an unstructured mesh, on Tidemark, over sockets, or serially.
#include <fmt/format.h>

#include "common/decimal_options.h"
#include "workloads/baselines/socket_launcher.h"
#include "workloads/mesh/mesh_solvers.h"

int main(int argument_count, char** arguments) try {
  using namespace tidemark::bench;
  CLI::App parser("Runs the mesh workload and prints one JSON line.");
  MeshOptions options;
  SocketPlacement placement;
  parser.option_defaults()->always_capture_default();
  parser
      .add_option("--system", options.system,
                  "Under `tidemark run`: tidemark (ordinary regions), tiled or compact. With "
                  "--hosts and --workers: halo")
      ->check(CLI::IsMember({"tidemark", "tiled", "compact", "halo", "serial"}));
  parser.add_option("--size", options.size_bytes, "Size of all arrays, such as 512MiB or 48GB")
      ->transform(CLI::AsSizeValue(true))
      ->check(CLI::Range(uint64_t{1} << 10, uint64_t{1} << 37));
  parser.add_option("--steps", options.timed_step_count, "Timed steps")
      ->check(CLI::Range(1, 10'000'000));
  parser.add_option("--warmup-steps", options.warmup_step_count, "Steps before the timed ones")
      ->check(CLI::Range(0, 10'000'000));
  parser.add_option("--seed", options.seed, "Seed of the mesh and its bed");
  add_placement_options(parser, placement);
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  if (options.system == "halo") {
    return run_socket_ranks(placement, [&](Communicator& communicator) {
      solve_mesh_with_messages(options, communicator);
    });
  }
  (options.system == "serial" ? solve_mesh_serially : solve_mesh_on_shared_memory)(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-mesh: {}\n", error.what());
  return 1;
}
