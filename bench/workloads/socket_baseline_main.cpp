// tidemark-baseline: starts one node's ranks of a baseline over plain sockets.
#include <fmt/format.h>

#include "common/decimal_options.h"
#include "workloads/baselines/baseline_solver.h"
#include "workloads/baselines/socket_launcher.h"

int main(int argument_count, char** arguments) try {
  using namespace tidemark;
  CLI::App parser("Runs a message-passing baseline over TCP. Start it once on each machine.");
  bench::BaselineOptions options;
  bench::SocketPlacement placement;
  bench::add_baseline_options(parser, options);
  bench::add_placement_options(parser, placement);
  for (const char* name : {"--hosts", "--workers"}) parser.get_option(name)->required();
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  bench::check_placement(options, placement.rank_count, placement.hosts.size());
  return bench::run_socket_ranks(placement, [&](bench::Communicator& communicator) {
    bench::run_baseline(options, communicator);
  });
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-baseline: {}\n", error.what());
  return 1;
}
