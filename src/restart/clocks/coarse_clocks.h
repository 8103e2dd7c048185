// A loop that polls a clock must not fill the log, and a replay must still repeat each reading.
// Beyond a number of readings in one interval, the initial thread's clocks therefore advance in
// steps, and only a step has a record. See journal/decisions/coarse-clocks.md.
#pragma once

#include <array>
#include <cstdint>
#include <ctime>

namespace tidemark {

// Only the initial thread uses it, while the log is active.
class CoarseClocks {
 public:
  // Fills `time`. Returns 0 or a negated error number.
  using LiveReader = long (*)(clockid_t id, timespec* time, bool may_use_vdso);

  // Counts a reading, and returns whether it must use read_clock().
  bool count_reading(clockid_t id);
  // Sets `is_live` unless the log has supplied `time`.
  long read_clock(clockid_t id, timespec& time, bool& is_live, LiveReader read_live_clock,
                  bool may_use_vdso);
  // Follows each commit, live and in a replay.
  void reset_interval() { *this = {}; }

 private:
  struct Step {
    timespec time{};
    // The number of the reading that has first returned `time`, or 0.
    uint64_t reading_number = 0;
  };

  int64_t get_resolution_ns() const;
  bool try_repeat_step(clockid_t id);

  uint64_t reading_count_ = 0;
  uint64_t step_count_ = 0;
  // By the identifier of the clock.
  std::array<Step, 16> steps_{};
};

inline constinit CoarseClocks coarse_clocks;

}  // namespace tidemark
