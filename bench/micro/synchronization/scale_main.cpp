// tidemark-scale: the patterns that limit large jobs.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "common/decimal_options.h"
#include "common/pages.h"
#include "micro/synchronization/contention.h"
#include "micro/synchronization/memory_growth.h"

namespace tidemark::bench {
namespace {

using Slot = uint32_t;
constexpr size_t kSlotCount = kPageSize / sizeof(Slot);

struct HotPageOptions {
  size_t writer_count = kSlotCount;
  Slot step_count = 100;
};

// In each step the writers store the step number in their slots of one page, and all workers read
// every slot after the barrier. A slot may already hold the next step's number.
Json measure_hot_page(Runtime& runtime, const HotPageOptions& options) {
  constexpr Slot kWarmupStepCount = 10;
  const size_t writer_count = std::min(options.writer_count, runtime.get_worker_count());
  // The writers are spread over the ranks, and thus over the nodes.
  const size_t stride = runtime.get_worker_count() / writer_count;
  const size_t slot_index = runtime.get_rank() / stride;
  const bool is_writer = runtime.get_rank() % stride == 0 && slot_index < writer_count;
  const auto slots = runtime.map_array<Slot>("hot-page", kSlotCount).first(writer_count);
  std::vector<double> fault_seconds;
  std::vector<double> step_seconds;
  for (Slot step = 1; step <= kWarmupStepCount + options.step_count; ++step) {
    const Stopwatch stopwatch;
    if (is_writer) slots[slot_index] = step;
    runtime.wait_barrier();
    const double seconds =
        measure_seconds([&] { std::ignore = *static_cast<volatile Slot*>(slots.data()); });
    for (const Slot value : slots) {
      if (value != step + 1) check_equal("a slot of the hot page", value, step);
    }
    if (step <= kWarmupStepCount) continue;
    fault_seconds.push_back(seconds);
    step_seconds.push_back(stopwatch.get_seconds());
  }
  const auto ranks = runtime.gather_values(summarize_durations(fault_seconds));
  return {{"writer_count", writer_count},
          {"faults", nlohmann::json(combine_durations(ranks))},
          {"steps", nlohmann::json(summarize_durations(step_seconds))}};
}

template <class Options>
void set_measurement(CLI::App& command, const Options& options,
                     Json (*measure)(Runtime&, const Options&)) {
  command.callback([&options, measure] {
    run_on_c_api([&](Runtime& runtime) {
      Json output = measure(runtime, options);
      output["worker_count"] = runtime.get_worker_count();
      if (runtime.get_rank() == 0) std::cout << output << std::endl;
    });
  });
}

}  // namespace
}  // namespace tidemark::bench

int main(int argument_count, char** arguments) try {
  using namespace tidemark::bench;
  CLI::App parser("Runs one pattern under `tidemark run`, checks it, and prints one JSON line.");
  parser.require_subcommand(1)->option_defaults()->always_capture_default();

  HotPageOptions hot_page;
  CLI::App* command = parser.add_subcommand("hot-page", "One page, written and read in every step");
  command->add_option("--writers", hot_page.writer_count, "Limited to the number of workers")
      ->check(CLI::Range(size_t{1}, kSlotCount));
  command->add_option("--steps", hot_page.step_count)->check(CLI::Range(1, 10'000'000));
  set_measurement(*command, hot_page, measure_hot_page);

  ContentionOptions contention;
  command = parser.add_subcommand("locks", "Counters under locks");
  command->add_option("--locks", contention.lock_count)->check(CLI::Range(1, 1 << 24));
  command->add_option("--zipf", contention.zipf_exponent, "Exponent of the choice; 0 is uniform")
      ->check(CLI::Range(0.0, 10.0));
  command->add_option("--record-size", contention.record_size_bytes, "Bytes between counters")
      ->check(CLI::IsMember({16, 64, 256, 1024, 4096}));
  command->add_option("--seconds", contention.duration_seconds)->check(CLI::Range(0.0, 3600.0));
  set_measurement(*command, contention, measure_contention);

  MemoryGrowthOptions growth{.first_sample_iteration = 200, .iteration_count = 20'000};
  command = parser.add_subcommand("memory", "Memory early and late in a long run");
  command->add_option("pattern", growth.pattern)
      ->required()
      ->check(CLI::IsMember({"steps", "locks", "idle", "new-locks"}));
  command->add_option("--first-sample", growth.first_sample_iteration, "Iterations before it")
      ->check(CLI::Range(0, 1'000'000'000));
  command->add_option("--iterations", growth.iteration_count, "Steps, or the job's lock operations")
      ->check(CLI::Range(1, 1'000'000'000));
  set_measurement(*command, growth, measure_memory_growth);

  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-scale: {}\n", error.what());
  return 1;
}
