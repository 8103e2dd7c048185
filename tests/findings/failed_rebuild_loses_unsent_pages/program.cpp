// In each step, rank 1 fills its own pages with a value of RDRAND, which no replay reproduces, and
// publishes that value. Rank 0 verifies those pages once rank 1 has failed. With -DUSES_TIMESTAMPS,
// the value is from RDTSC and RDTSCP.
#include <algorithm>
#include <cstdint>
#include <tidemark/tidemark.hpp>

#include "rank_failure.h"

constexpr size_t kValueCount = 256 * 512;
constexpr int kStepCount = 40;

static uint64_t read_value() {
#ifdef USES_TIMESTAMPS
  unsigned processor = 0;
  return __builtin_ia32_rdtsc() + __builtin_ia32_rdtscp(&processor);
#else
  uint64_t value = 0;
  asm volatile("rdrand %0" : "=r"(value) : : "cc");
  return value;
#endif
}

int main() {
  tidemark::Worker worker;
  const int rank = worker.get_rank();
  const auto published = tidemark::map_array<uint64_t>("published", 1);
  const auto values = tidemark::map_array<uint64_t>("values", 3 * kValueCount);
  for (int step = 0; step < kStepCount; ++step) {
    const uint64_t value = rank == 1 ? read_value() : step;
    std::ranges::fill(values.subspan(rank * kValueCount, kValueCount), value);
    if (rank == 1) published[0] = value;
    tidemark::wait_barrier();
  }
  wait_for_node_failure();
  if (rank != 0) return 0;
  const size_t count = std::ranges::count(values.subspan(kValueCount, kValueCount), published[0]);
  printf("RESULT %s\n", count == kValueCount ? "complete" : "wrong");
  fflush(stdout);
}
