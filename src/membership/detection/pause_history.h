#pragma once

#include <deque>
#include <optional>

#include "membership/detection/machine_host.h"

namespace tidemark::membership {

// Repeated pauses that have not ceased.
struct PausePattern {
  // The time since the first of them began, and their total length.
  Duration window{};
  Duration paused_time{};
  // The longest time without a pause between two of them.
  Duration max_gap{};
};

// The recent pauses of this process, in real time.
class PauseHistory {
 public:
  void advance_time(Duration elapsed);
  // A pause of `length` has just ended.
  void record_pause(Duration length);
  void clear_pauses() { pauses_.clear(); }

  // The paused part of the last `window`.
  Duration get_paused_time(Duration window) const;
  // The longest run of recent pauses that takes at least `min_fraction` of the time, and whose
  // count and total length justify a reconfiguration.
  std::optional<PausePattern> find_pattern(double min_fraction) const;

 private:
  struct Pause {
    Duration start_time{};
    Duration end_time{};
  };

  Duration now_{};
  std::deque<Pause> pauses_;
};

}  // namespace tidemark::membership
