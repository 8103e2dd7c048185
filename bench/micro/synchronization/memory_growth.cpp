#include "micro/synchronization/memory_growth.h"

#include <unistd.h>

#include <numeric>

#include "node/memory/memory_usage.h"

namespace tidemark::bench {
namespace {

constexpr size_t kCounterCount = 64;
// Not a multiple of the page size, so that neighbours share pages.
constexpr size_t kStripWordCount = 2000;

struct MemorySample {
  uint64_t worker_bytes;
  uint64_t node_bytes;
};

struct RankResult {
  MemorySample first;
  MemorySample last;
};

MemorySample sample_memory() {
  return {measure_memory({::getpid()}), measure_memory({::getppid()})};
}

// The process with the largest ratio.
Json describe_growth(const std::vector<RankResult>& ranks, uint64_t MemorySample::*field) {
  const auto get_ratio = [&](const RankResult& rank) {
    return static_cast<double>(rank.last.*field) / static_cast<double>(rank.first.*field);
  };
  const auto worst = std::max_element(
      ranks.begin(), ranks.end(),
      [&](const auto& left, const auto& right) { return get_ratio(left) < get_ratio(right); });
  return {{"rank", worst - ranks.begin()},
          {"first_bytes", worst->first.*field},
          {"last_bytes", worst->last.*field},
          {"ratio", get_ratio(*worst)}};
}

}  // namespace

Json measure_memory_growth(Runtime& runtime, const MemoryGrowthOptions& options) {
  const size_t rank = runtime.get_rank();
  const size_t worker_count = runtime.get_worker_count();
  const bool has_steps = options.pattern == "steps";
  const bool has_new_locks = options.pattern == "new-locks";
  const size_t active_stride = options.pattern == "idle" ? 2 : 1;
  const size_t active_count = (worker_count + active_stride - 1) / active_stride;
  const size_t divisor = has_steps ? 1 : active_count;
  const size_t iteration_count = options.iteration_count / divisor;
  const auto counters = runtime.map_array<uint64_t>("counters", kCounterCount + worker_count);
  const auto strips = runtime.map_array<uint64_t>("strips", worker_count * kStripWordCount);
  std::mt19937_64 random(rank);

  const auto run_iterations = [&](size_t begin, size_t end) {
    for (size_t iteration = begin; rank % active_stride == 0 && iteration < end; ++iteration) {
      const size_t index = has_new_locks ? kCounterCount + rank : random() % kCounterCount;
      const uint64_t lock_id = has_new_locks ? iteration * worker_count + rank : index;
      runtime.run_locked(lock_id, [&] { ++counters[index]; });
      if (!has_steps) continue;
      for (uint64_t& word : strips.subspan(rank * kStripWordCount, kStripWordCount)) ++word;
      runtime.wait_barrier();
    }
  };

  // The barrier lets idle ranks take their first sample at the same time as the others.
  const size_t first_count = std::min(options.first_sample_iteration / divisor, iteration_count);
  run_iterations(0, first_count);
  runtime.wait_barrier();
  RankResult result{sample_memory()};
  const Stopwatch stopwatch;
  run_iterations(first_count, iteration_count);
  // Active ranks sample before the barrier, which may collect metadata.
  if (rank % active_stride == 0) result.last = sample_memory();
  runtime.wait_barrier();
  if (rank % active_stride != 0) result.last = sample_memory();
  const double elapsed_seconds = stopwatch.get_seconds();

  const auto ranks = runtime.gather_values(result);
  if (ranks.empty()) return {};
  check_equal("the sum of the counters", std::reduce(counters.begin(), counters.end()),
              iteration_count * active_count);
  for (const uint64_t word : strips) {
    check_equal("a word of a strip", word, has_steps ? iteration_count : 0);
  }
  return {{"pattern", options.pattern},
          {"iterations_per_second", (iteration_count - first_count) * divisor / elapsed_seconds},
          {"worker_memory", describe_growth(ranks, &MemorySample::worker_bytes)},
          {"node_memory", describe_growth(ranks, &MemorySample::node_bytes)}};
}

}  // namespace tidemark::bench
