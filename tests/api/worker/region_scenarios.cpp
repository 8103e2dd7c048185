#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iostream>

#include "scenario.h"

namespace tidemark::test {
namespace {

// The anonymous and shared resident memory of a process, and its page tables.
int64_t read_memory_bytes(pid_t process_id) {
  std::ifstream status("/proc/" + std::to_string(process_id) + "/status");
  int64_t total_kib = 0;
  for (std::string word; status >> word;) {
    int64_t size_kib = 0;
    if (word == "RssAnon:" || word == "RssShmem:" || word == "VmPTE:") status >> size_kib;
    total_kib += size_kib;
  }
  EXPECT_HOLDS(total_kib > 0);
  return total_kib * 1024;
}

void run_map_and_free_cycles(const Worker& worker) {
  constexpr int kWarmupCycleCount = 1000;
  // The allocator's resident memory varies by up to 500 KB, without any leak.
  constexpr int kCycleCount = 3000;
  const size_t rank = worker.get_rank();
  const auto run_cycles = [&](int cycle_count) {
    for (int cycle = 0; cycle < cycle_count; ++cycle) {
      const std::span bytes = map_array<uint8_t>("scratch", 64 << 10);
      bytes[rank << 14] = 1;
      wait_barrier();
      EXPECT_HOLDS(bytes[(rank + 1) % 3 << 14] == 1);
      free_region("scratch");
      wait_barrier();
    }
  };
  run_cycles(kWarmupCycleCount);
  const int64_t worker_bytes = read_memory_bytes(::getpid());
  const int64_t node_bytes = read_memory_bytes(::getppid());
  run_cycles(kCycleCount);
  const int64_t worker_growth = (read_memory_bytes(::getpid()) - worker_bytes) / kCycleCount;
  const int64_t node_growth = (read_memory_bytes(::getppid()) - node_bytes) / kCycleCount;
  std::cerr << "bytes per cycle: worker " << worker_growth << ", node " << node_growth << std::endl;
  // With --report, the node counts the uses of up to 8,192 blocks, in about 300 bytes each.
  EXPECT_HOLDS(worker_growth < 300 && node_growth < 600);
}

void run_many_regions(const Worker& worker) {
  constexpr int kRegionCount = 10'240;
  const auto map_value = [](int index) -> int& {
    return map_object<int>("value." + std::to_string(index));
  };
  for (int index = 0; index < kRegionCount; ++index) {
    int& value = map_value(index);
    if (index % 100 == worker.get_rank()) value = index;
  }
  wait_barrier();
  for (int index = 1; index < kRegionCount; index += 100) EXPECT_HOLDS(map_value(index) == index);
}

// A write fault near the end of a region opens the pages that follow it, but none of the next one.
void run_write_beside_freed_region(const Worker& worker) {
  constexpr size_t kCount = 2 << 17;
  const std::span kept = map_array<int64_t>("kept", kCount);
  const std::span freed = map_array<int64_t>("freed", kCount);
  const bool is_writer = worker.get_rank() == 0;
  for (int step = 1; step <= 3; ++step) {
    for (size_t index = 0; is_writer && index < kCount; ++index) kept[index] = freed[index] = step;
    wait_barrier();
  }
  free_region("freed");
  arrive_at_barrier();
  if (is_writer) std::fill(kept.begin(), kept.end(), 4);
  complete_barrier();
  wait_barrier();
  EXPECT_HOLDS(std::count(kept.begin(), kept.end(), 4) == kCount);
}

// In each step, every rank changes one byte in each word of its part, and reads all parts.
void run_all_gather(const Worker& worker) {
  constexpr size_t kPartCount = 32 << 10;
  const std::span values = map_array<int>("values", 3 * kPartCount);
  for (int step = 1; step <= 10; ++step) {
    std::ranges::fill(values.subspan(worker.get_rank() * kPartCount, kPartCount), step);
    wait_barrier();
    EXPECT_HOLDS(std::ranges::count(values, step) == std::ssize(values));
    wait_barrier();
  }
}

}  // namespace

Scenarios get_region_scenarios() {
  return {{"all_gather", run_all_gather},
          {"map_and_free_cycles", run_map_and_free_cycles},
          {"many_regions", run_many_regions},
          {"write_beside_freed_region", run_write_beside_freed_region}};
}

}  // namespace tidemark::test
