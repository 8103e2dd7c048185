// Detects a restarted rank that has lost or repeated writes, where the calls of a run without a
// failure do not show the mistake. See journal/phases.md.
//
// Without end_phase, writes after a phase's commit may be inside its block, which a restarted rank
// skips, or after it. And a C program that assigns to its position may write between its
// phases, which a restarted rank repeats. The checker records whether writes outside locks follow
// the commit of each phase. It reports a resumed step that differs in this from all other steps,
// if there are both earlier and later ones.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "tidemark/tidemark.h"

namespace tidemark {

// One entry per phase, modulo its size. It is in shared memory, is zero at first, and commits
// together with its position.
using PhaseHistory = std::span<uint8_t>;

// Any thread may call record_write(). One thread at a time calls the other functions.
class ReplayChecker {
 public:
  // An observation begins at a committed `next_phase`. `is_resumed` means that an earlier process
  // of the rank has committed it.
  struct Observation {
    const tdm_position* position = nullptr;
    uint64_t next_phase = 0;
    PhaseHistory history;
    bool is_resumed = false;
  };

  void begin_observation(const Observation& observation);
  // The program has called end_phase, which makes the observation unnecessary.
  void cancel_observation() { observation_.reset(); }
  // Updates the history. It directly precedes the next commit that changes a position.
  void end_observation();

  // The program calls begin_phase, which detects repeated writes by itself.
  void record_skipped_phase() { has_skipped_phase_ = true; }
  void set_lock_held(bool is_lock_held) { is_lock_held_ = is_lock_held; }
  void record_write(const void* address);

  // Describes the mismatch in the history of a rank that has finished all its steps, if any.
  static std::optional<std::string> find_mismatch(PhaseHistory history);

 private:
  // The first write of a resumed step, where earlier steps had none.
  struct ExtraWrite {
    const tdm_position* position = nullptr;
    size_t entry_index = 0;
  };

  // These are values of first_write_address_ that are not addresses.
  static constexpr uintptr_t kNoWrite = 0;
  static constexpr uintptr_t kLockedWrite = 1;

  std::optional<Observation> observation_;
  std::optional<ExtraWrite> extra_write_;
  std::atomic<uintptr_t> extra_write_address_ = kNoWrite;
  // This observation has had a write to that address outside locks.
  std::atomic<bool> has_matching_write_ = false;
  bool has_skipped_phase_ = false;
  std::atomic<bool> is_lock_held_ = false;
  // Only the first write is certain to fault, so the history depends on no other.
  std::atomic<uintptr_t> first_write_address_ = kNoWrite;
};

}  // namespace tidemark
