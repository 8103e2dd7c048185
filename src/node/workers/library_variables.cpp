#include "node/workers/library_variables.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

namespace tidemark {

std::vector<std::string> list_library_variables(uint32_t core_count) {
  std::vector<std::string> variables;
  const auto add_default = [&](const char* name, const auto& value) {
    if (std::getenv(name) == nullptr) variables.push_back(fmt::format("{}={}", name, value));
  };
  int64_t thread_count = std::max(core_count, 1U);
  if (const char* text = std::getenv("OMP_NUM_THREADS")) {
    // The first number of a list is that of the outermost level.
    if (const int64_t count = std::strtoll(text, nullptr, 10); count > 0) thread_count = count;
  }
  // The thread pools of Numba, Rayon and Polars ignore OMP_NUM_THREADS, and use every core.
  for (const char* name :
       {"OMP_NUM_THREADS", "NUMBA_NUM_THREADS", "RAYON_NUM_THREADS", "POLARS_MAX_THREADS"}) {
    add_default(name, thread_count);
  }
  // A paused process keeps its flock, which would keep all ranks from opening its files.
  add_default("HDF5_USE_FILE_LOCKING", "FALSE");
  return variables;
}

}  // namespace tidemark
