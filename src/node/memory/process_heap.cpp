#include "node/memory/process_heap.h"

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

namespace tidemark {
namespace {

void control_arenas([[maybe_unused]] const char* operation) {
#ifndef TIDEMARK_SANITIZER_HEAP
  const std::string name = fmt::format("arena.{}.{}", MALLCTL_ARENAS_ALL, operation);
  ::mallctl(name.c_str(), nullptr, nullptr, nullptr, 0);
#endif
}

}  // namespace

uint64_t measure_allocated_heap() {
  size_t allocated_bytes = 0;
#ifndef TIDEMARK_SANITIZER_HEAP
  // A write to "epoch" refreshes the statistics.
  uint64_t epoch = 1;
  ::mallctl("epoch", nullptr, nullptr, &epoch, sizeof(epoch));
  size_t value_size = sizeof(allocated_bytes);
  ::mallctl("stats.allocated", &allocated_bytes, &value_size, nullptr, 0);
#endif
  return allocated_bytes;
}

void trim_process_heap() { control_arenas("purge"); }

void release_idle_heap_pages() { control_arenas("decay"); }

}  // namespace tidemark
