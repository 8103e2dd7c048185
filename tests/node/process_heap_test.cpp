#include "node/memory/process_heap.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "node/memory/memory_usage.h"

namespace tidemark {
namespace {

TEST(ProcessHeapTest, TrimReleasesFreeBuffersAndPreservesTheirNeighbours) {
  constexpr size_t kBufferSize = 300'000;
  constexpr size_t kRetainedStride = 16;
  std::vector<std::vector<char>> buffers(1024, std::vector<char>(kBufferSize, 7));
  const uint64_t full_size = measure_memory({::getpid()});
  for (size_t index = 0; index < buffers.size(); ++index) {
    if (index % kRetainedStride != 0) buffers[index] = std::vector<char>();
  }
  trim_process_heap();
  EXPECT_LT(measure_memory({::getpid()}), full_size - buffers.size() * kBufferSize * 3 / 4);
  for (size_t index = 0; index < buffers.size(); index += kRetainedStride) {
    EXPECT_EQ(std::ranges::count(buffers[index], 7), kBufferSize);
  }
}

#ifndef TIDEMARK_SANITIZER_HEAP
TEST(ProcessHeapTest, AllocatedSizeExcludesFreedBuffers) {
  constexpr size_t kTolerance = 4 << 20;
  const uint64_t initial_bytes = measure_allocated_heap();
  std::vector<std::vector<char>> buffers(64, std::vector<char>(1 << 20, 7));
  EXPECT_GT(measure_allocated_heap(), initial_bytes + (64 << 20) - kTolerance);
  buffers.clear();
  EXPECT_LT(measure_allocated_heap(), initial_bytes + kTolerance);
}
#endif

uint64_t read_peak_virtual_size_kib() {
  std::ifstream status("/proc/self/status");
  uint64_t size_kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmPeak:") status >> size_kib;
  }
  return size_kib;
}

TEST(ProcessHeapTest, ConcurrentTrimsDoNotMultiplyTheHeap) {
  std::vector<std::vector<char>> buffers(2048, std::vector<char>(30'000));
  for (size_t index = 0; index < buffers.size(); index += 2) buffers[index] = std::vector<char>();
  const uint64_t initial_size_kib = read_peak_virtual_size_kib();
  const auto is_bounded = [&] { return read_peak_virtual_size_kib() - initial_size_kib < 2 << 20; };
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int round = 0; round < 200 && is_bounded(); ++round) trim_process_heap();
    });
  }
  threads.clear();
  EXPECT_TRUE(is_bounded());
}

}  // namespace
}  // namespace tidemark
