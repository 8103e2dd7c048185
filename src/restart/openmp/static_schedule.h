// Replaces the schedules whose threads depend on timing by static ones. The runtimes' own static
// schedules cannot serve: some ignore the chunk size, and some overflow the loop's index type.
#pragma once

#include <cstdint>
#include <optional>

namespace tidemark {

enum class Schedule { dynamic, guided, runtime, automatic };

// The indices are `begin` + N * `increment`, modulo 2^64, for each N below `iteration_count`.
struct Loop {
  uint64_t begin = 0;
  uint64_t increment = 0;
  uint64_t iteration_count = 0;
  uint64_t chunk_size = 0;
};

// Counts the indices from `begin` to `end`, which is included if `is_inclusive`. `Index` is the
// type in which the program compares them.
template <class Index>
uint64_t count_iterations(Index begin, Index end, uint64_t increment, bool is_ascending,
                          bool is_inclusive) {
  if (begin == end) return is_inclusive ? 1 : 0;
  if ((begin < end) != is_ascending) return 0;
  const uint64_t distance = static_cast<uint64_t>(end) - static_cast<uint64_t>(begin);
  const uint64_t span = (is_ascending ? distance : -distance) - (is_inclusive ? 0 : 1);
  return span / (is_ascending ? increment : -increment) + 1;
}

struct LoopChunk {
  uint64_t first_index = 0;
  uint64_t last_index = 0;
  uint64_t increment = 0;
  // Whether it has the loop's last iteration.
  bool is_last = false;
};

// One thread's progress in a loop with a static schedule.
struct StaticLoop {
  // Identifies the thread's innermost region.
  struct Scope {
    int level = 0;
    int nesting_depth = 0;
    bool operator==(const Scope&) const = default;
  };

  bool is_active = false;
  Scope scope;
  // It has the size of this thread's chunks.
  Loop loop;
  // These two count iterations, and saturate.
  uint64_t next_offset = 0;
  uint64_t stride = 0;
};

// The calling thread's loop.
inline constinit thread_local StaticLoop static_loop [[gnu::tls_model("initial-exec")]];

// Each thread of the team calls it.
void begin_static_loop(Schedule schedule, Loop loop);
// Whether the calling thread's innermost loop has begun that way.
bool is_in_static_loop();
// Ends that loop, if there is one. A cancelled loop has chunks left.
void end_static_loop();
// Requires is_in_static_loop(). Ends the loop if the thread has no further chunk.
std::optional<LoopChunk> take_loop_chunk();

}  // namespace tidemark
