// tidemark-latency: the cost of single operations. Rank 0 measures, and the last rank is its peer.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <random>

#include "common/decimal_options.h"
#include "common/pages.h"
#include "micro/synchronization/contention.h"

namespace tidemark::bench {
namespace {

constexpr size_t kWordsPerPage = kPageSize / sizeof(uint64_t);
// Enough for a page's home to follow its writer.
constexpr size_t kWarmupStepCount = 8;

struct Options {
  std::vector<std::string> cases;
  size_t sample_count = 300;
  double duration_seconds = 1;
  std::vector<size_t> strip_sizes_mib{0, 1, 16, 128};
};

bool is_peer(const Runtime& runtime) {
  return runtime.get_rank() == runtime.get_worker_count() - 1;
}

nlohmann::json describe_samples(const std::vector<double>& seconds) {
  return summarize_durations(seconds);
}

// Times the phases of critical sections that increment a counter.
struct SectionTimer {
  void increment_counter(Runtime& runtime, uint64_t lock_id, uint64_t& counter) {
    const Stopwatch stopwatch;
    double release_start_seconds = 0;
    runtime.run_locked(lock_id, [&] {
      acquires.push_back(stopwatch.get_seconds());
      writes.push_back(measure_seconds([&] { ++counter; }));
      release_start_seconds = stopwatch.get_seconds();
    });
    sections.push_back(stopwatch.get_seconds());
    releases.push_back(sections.back() - release_start_seconds);
  }

  std::vector<double> acquires, writes, releases, sections;
};

// Only rank 0 uses the lock and the counter.
void measure_private_lock(Runtime& runtime, const Options& options, Json& output) {
  uint64_t& counter = runtime.map_array<uint64_t>("private-counter", 1).front();
  for (size_t step = 0; step < kWarmupStepCount; ++step) {
    if (runtime.get_rank() == 0) ++counter;
    runtime.wait_barrier();
  }
  SectionTimer timer;
  for (size_t sample = 0; runtime.get_rank() == 0 && sample < options.sample_count; ++sample) {
    timer.increment_counter(runtime, 1, counter);
  }
  runtime.wait_barrier();
  check_equal("the private counter", counter, kWarmupStepCount + options.sample_count);
  output["release"] = describe_samples(timer.releases);
  output["reacquire"] = describe_samples(timer.acquires);
  output["write_fault"] = describe_samples(timer.writes);
}

// The lock is free, but the peer held it last and wrote its counter.
void measure_shared_lock(Runtime& runtime, const Options& options, Json& output) {
  uint64_t& counter = runtime.map_array<uint64_t>("shared-counter", 1).front();
  SectionTimer timer;
  for (size_t sample = 0; sample < options.sample_count; ++sample) {
    if (is_peer(runtime)) runtime.run_locked(2, [&] { ++counter; });
    runtime.wait_barrier();
    if (runtime.get_rank() == 0) timer.increment_counter(runtime, 2, counter);
    runtime.wait_barrier();
  }
  check_equal("the shared counter", counter, 2 * options.sample_count);
  output["acquire"] = describe_samples(timer.acquires);
  output["shared_release"] = describe_samples(timer.releases);
}

// Rank 0 reads the peer's pages for the first time, in ascending order with irregular gaps. A
// random order, a constant stride and adjacent pages would each trigger read-ahead.
void measure_fault(Runtime& runtime, const Options& options, Json& output) {
  constexpr size_t kOffsetPageCount = 56;
  constexpr size_t kStride = 64 * kWordsPerPage;
  // Home migration is limited per rank, so the peer writes only an equal share of the region.
  const size_t word_count = options.sample_count * kStride;
  const auto words = runtime.map_array<uint64_t>("faults", word_count * runtime.get_worker_count())
                         .first(word_count);
  for (size_t step = 0; step < kWarmupStepCount; ++step) {
    for (size_t index = 0; is_peer(runtime) && index < words.size(); index += kWordsPerPage) {
      words[index] += index + 1;
    }
    runtime.wait_barrier();
  }
  std::mt19937_64 generator(1);
  std::vector<double> seconds;
  for (size_t sample = 0; runtime.get_rank() == 0 && sample < options.sample_count; ++sample) {
    const size_t index = sample * kStride + generator() % kOffsetPageCount * kWordsPerPage;
    uint64_t value = 0;
    seconds.push_back(measure_seconds([&] { value = words[index]; }));
    check_equal("a word of the peer", value, kWarmupStepCount * (index + 1));
  }
  output["fault"] = describe_samples(seconds);
}

void measure_handover(Runtime& runtime, const Options& options, Json& output) {
  output["handover"] = measure_contention(runtime, {.duration_seconds = options.duration_seconds});
}

void measure_barrier(Runtime& runtime, const Options& options, Json& output) {
  std::vector<double> seconds(options.sample_count);
  for (double& duration : seconds) duration = measure_seconds([&] { runtime.wait_barrier(); });
  output["barrier"] = describe_samples(seconds);
}

// In each step rank 0 rewrites its strip, commits it with one critical section, and times the next.
void measure_strips(Runtime& runtime, const Options& options, Json& output) {
  constexpr size_t kStepCount = kWarmupStepCount + 11;
  for (const size_t size_mib : options.strip_sizes_mib) {
    const std::string name = fmt::format("section_{}_mib", size_mib);
    // A strip is one rank's equal share of a region.
    const size_t word_count = std::max((size_mib << 20) / sizeof(uint64_t), kWordsPerPage);
    const auto words = runtime.map_array<uint64_t>(name, word_count * runtime.get_worker_count())
                           .first(size_mib == 0 ? 1 : word_count);
    uint64_t& counter = runtime.map_array<uint64_t>(name + "-counter", 1).front();
    SectionTimer timer;
    for (size_t step = 0; step < kStepCount; ++step) {
      if (step == kWarmupStepCount) timer = {};
      if (runtime.get_rank() == 0) {
        for (uint64_t& word : words) ++word;
        runtime.run_locked(3, [&] { ++counter; });
        timer.increment_counter(runtime, 3, counter);
      }
      runtime.wait_barrier();
    }
    check_equal("the strip's counter", counter, 2 * kStepCount);
    check_equal("the strip's last word", words.back(), kStepCount);
    output[name] = describe_samples(timer.sections);
    output[name]["acquire"] = describe_samples(timer.acquires);
    output[name]["release"] = describe_samples(timer.releases);
  }
}

const std::map<std::string, void (*)(Runtime&, const Options&, Json&)> kCases{
    {"barrier", measure_barrier},         {"fault", measure_fault},
    {"handover", measure_handover},       {"private-lock", measure_private_lock},
    {"shared-lock", measure_shared_lock}, {"strips", measure_strips}};

void run_cases(Runtime& runtime, const Options& options) {
  if (runtime.get_worker_count() < 2) throw std::runtime_error("expected --workers of at least 2");
  Json output{{"worker_count", runtime.get_worker_count()}};
  for (const auto& [name, measure_case] : kCases) {
    if (!options.cases.empty() &&
        std::count(options.cases.begin(), options.cases.end(), name) == 0) {
      continue;
    }
    runtime.wait_barrier();
    measure_case(runtime, options, output);
  }
  if (runtime.get_rank() == 0) std::cout << output << std::endl;
}

}  // namespace
}  // namespace tidemark::bench

int main(int argument_count, char** arguments) try {
  using namespace tidemark::bench;
  CLI::App parser("Times single operations under `tidemark run` and prints one JSON line.");
  Options options;
  parser.option_defaults()->always_capture_default();
  parser.add_option("cases", options.cases, "Default: all")->check(CLI::IsMember(kCases));
  parser.add_option("--samples", options.sample_count, "Operations of each kind")
      ->check(CLI::Range(1, 1'000'000));
  parser.add_option("--seconds", options.duration_seconds, "Duration of the case handover")
      ->check(CLI::Range(0.0, 3600.0));
  parser.add_option("--strip-mib", options.strip_sizes_mib, "Strip sizes of the case strips")
      ->delimiter(',')
      ->check(CLI::Range(0, 1 << 16));
  tidemark::require_decimal_integers(parser);
  CLI11_PARSE(parser, argument_count, arguments);
  // Each size names a region.
  auto& sizes = options.strip_sizes_mib;
  std::sort(sizes.begin(), sizes.end());
  sizes.erase(std::unique(sizes.begin(), sizes.end()), sizes.end());
  run_on_c_api([&](Runtime& runtime) { run_cases(runtime, options); });
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "tidemark-latency: {}\n", error.what());
  return 1;
}
