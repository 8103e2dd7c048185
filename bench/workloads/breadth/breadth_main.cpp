// tidemark-breadth: one workload on Tidemark, and then on threads for the expected checksum and
// the compute time.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <numeric>

#include "common/decimal_options.h"
#include "flood/kernel/hash.h"
#include "workloads/breadth/workloads.h"
#include "workloads/harness/measurement.h"

namespace tidemark::bench {
namespace {

struct Options {
  std::string workload;
  std::string api = "c";
  uint64_t size_bytes = uint64_t{4} << 20;
  size_t step_count = 20;
  size_t warmup_step_count = 6;
};

struct Result {
  size_t worker_count = 0;  // Zero except on rank 0.
  double ready_unix_seconds;
  double first_touch_seconds;
  Durations warmup_steps;
  Durations steps;
  StepCost cost;
  uint64_t checksum;
};

// Reads the next rank's part, so that the checksum also covers the visibility of the last writes.
uint64_t compute_partial_checksum(const Runtime& runtime, const Workload& workload) {
  const auto state = workload.get_state();
  const size_t worker_count = runtime.get_worker_count();
  const IndexRange range =
      partition_indices(state.size(), (runtime.get_rank() + 1) % worker_count, worker_count);
  uint64_t checksum = workload.get_read_checksum();
  for (size_t index = range.begin; index < range.end; ++index) {
    checksum += flood::mix_bits(state[index] + flood::mix_bits(index));
  }
  return checksum;
}

// Assigns `output` on rank 0 only.
void run_workload(Runtime& runtime, const Options& options, Result& output) {
  Result result{runtime.get_worker_count()};
  runtime.wait_barrier();
  result.ready_unix_seconds =
      std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();

  const auto workload = get_workload_factories().at(options.workload)(runtime, options.size_bytes);
  const auto state = workload->get_state();
  const IndexRange range = partition_indices(state.size(), runtime.get_rank(), result.worker_count);
  result.first_touch_seconds = measure_seconds([&] {
    for (size_t index = range.begin; index < range.end; ++index) {
      state[index] = workload->compute_initial_word(index);
    }
    runtime.wait_barrier();
  });

  size_t step = 0;
  const auto measure_steps = [&](size_t step_count) {
    std::vector<double> seconds(step_count);
    for (double& duration : seconds) {
      duration = measure_seconds([&] {
        workload->run_step(step++);
        runtime.wait_barrier();
      });
    }
    return summarize_durations(std::move(seconds));
  };
  result.warmup_steps = measure_steps(options.warmup_step_count);
  result.steps = measure_steps(options.step_count);
  // The steady state in `tidemark run --report` ends four barriers before the end of the job. This
  // barrier also keeps the traffic of the checksum out of another rank's last step.
  runtime.wait_barrier();

  result.cost = workload->get_step_cost();
  const auto checksums = runtime.gather_values(compute_partial_checksum(runtime, *workload));
  result.checksum = std::reduce(checksums.begin(), checksums.end());
  if (runtime.get_rank() == 0) output = result;
}

void run_benchmark(const Options& options) {
  Result result;
  const auto run_on_api = options.api == "c" ? run_on_c_api : run_on_cpp_api;
  run_on_api([&](Runtime& runtime) { run_workload(runtime, options, result); });
  if (result.worker_count == 0) return;

  Result reference;
  run_on_threads(result.worker_count, kMaxLockCount,
                 [&](Runtime& runtime) { run_workload(runtime, options, reference); });
  check_equal("the checksum", result.checksum, reference.checksum);
  std::cout << Json{{"workload", options.workload},
                    {"api", options.api},
                    {"size_bytes", options.size_bytes},
                    {"worker_count", result.worker_count},
                    {"checksum", fmt::format("{:016x}", result.checksum)},
                    {"ready_unix_seconds", result.ready_unix_seconds},
                    {"first_touch_seconds", result.first_touch_seconds},
                    {"thread_first_touch_seconds", reference.first_touch_seconds},
                    {"warmup_steps", nlohmann::json(result.warmup_steps)},
                    {"steps", nlohmann::json(result.steps)},
                    {"thread_steps", nlohmann::json(reference.steps)},
                    {"payload_bytes_per_step", result.cost.payload_bytes},
                    {"round_trips_per_step", result.cost.round_trip_count},
                    {"barriers_per_step", result.cost.barrier_count}}
            << std::endl;
}

}  // namespace
}  // namespace tidemark::bench

int main(int argument_count, char** arguments) try {
  using namespace tidemark::bench;
  CLI::App parser("Runs one workload under `tidemark run`, checks it, and prints one JSON line.");
  Options options;
  parser.option_defaults()->always_capture_default();
  parser.add_option("workload", options.workload)
      ->required()
      ->check(CLI::IsMember(get_workload_factories()));
  parser.add_option("--api", options.api)->check(CLI::IsMember({"c", "cpp"}));
  parser.add_option("--size", options.size_bytes, "Size of the shared state, such as 256MiB")
      ->transform(CLI::AsSizeValue(true))
      ->check(CLI::Range(uint64_t{1} << 17, uint64_t{1} << 40));
  parser.add_option("--steps", options.step_count, "Timed steps")->check(CLI::Range(1, 10'000'000));
  parser.add_option("--warmup-steps", options.warmup_step_count)->check(CLI::Range(0, 10'000'000));
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-breadth: {}\n", error.what());
  return 1;
}
