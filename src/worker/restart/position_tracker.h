// Advances the positions of a rank, and refuses commits that they do not describe. A restarted
// rank would repeat or skip the writes of such a commit. See journal/decisions/phases.md.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "tidemark/tidemark.h"

namespace tidemark {

enum class CommitCause : uint8_t { release, condition_wait, barrier, finalization };

// Any thread may call record_write(). One thread at a time calls the other functions. They access
// shared memory, except for remove_positions() and record_commit(), and throw
// std::invalid_argument.
class PositionTracker {
 public:
  struct Phase {
    tdm_position* position = nullptr;
    uint64_t number = 0;
  };

  // After protect_pages(), an acquire or a commit, the next write to shared memory must fault.
  // While should_check_skips() holds, a rank that has skipped writes after a restart is refused.
  explicit PositionTracker(
      std::function<void()> protect_pages,
      std::function<bool()> should_check_skips = [] { return false; })
      : protect_pages_(std::move(protect_pages)),
        should_check_skips_(std::move(should_check_skips)) {}

  // Only the commits of a restartable rank need a description.
  void enable_checks() { are_checks_enabled_ = true; }

  // The library's own writes to `position` must directly precede this call, and `had_writes` is
  // the result of has_writes() before them.
  void add_position(tdm_position* position, bool had_writes);
  // Removes the positions at the addresses [begin, end).
  void remove_positions(const void* begin, const void* end);

  // The worker calls this for each contribution to a reduction and each write fault.
  void record_write() { has_writes_ = true; }
  bool has_writes() const { return has_writes_; }

  // These three implement the functions of tidemark.h with the same names.
  bool begin_phase(tdm_position* position, int64_t phase);
  void end_phase(tdm_position* position);
  void advance_step(tdm_position* position);

  // Precedes each commit of the application. Once it has refused one, it refuses all.
  void check_commit(CommitCause cause);
  // Follows each commit, which may include writes of the heap after check_commit().
  void record_commit() { has_writes_ = false; }
  void throw_if_refused() const;

  // A condition wait is a commit, but the phase around it is complete only after the wait. The
  // phase can be suspended if nothing has been written since the last commit.
  bool can_suspend_phase() const {
    return boundary_ == Boundary::phase_begin && !has_writes_ && !has_earlier_writes_;
  }
  // Marks the open phase as incomplete, and returns it for open_phase().
  Phase suspend_phase();
  void open_phase(Phase phase);

 private:
  // The last event that has begun or ended a phase.
  enum class Boundary : uint8_t { commit, phase_begin, phase_end, step_end };

  struct PositionState {
    tdm_position committed_value{};
    // A lower phase is misnumbered, and would be skipped as complete.
    uint64_t minimum_phase = 0;
    // The current step's latest phase has not called end_phase(), or was skipped.
    bool is_phase_open = false;
    bool is_phase_skipped = false;
    // The position at which a step has ended without a write after a skipped phase.
    std::optional<tdm_position> skipped_end;
    // The value of `mapping_count_` after the position's last add_position().
    uint64_t mapping_number = 0;
  };

  PositionState& get_state(tdm_position* position);
  // Moves has_writes_ to has_earlier_writes_, and stores `value` without counting that as a write.
  void store_position(tdm_position* position, tdm_position value, Boundary boundary);
  // Returns whether a position has changed since the last call.
  bool update_committed_values();
  void check_skipped_writes(const tdm_position& position, PositionState& state);
  std::string describe_missing_phase() const;
  void refuse_commits(const std::string& reason);

  std::function<void()> protect_pages_;
  std::function<bool()> should_check_skips_;
  bool are_checks_enabled_ = false;
  std::map<tdm_position*, PositionState, std::less<>> positions_;
  uint64_t mapping_count_ = 0;
  // Error messages refer to this position. It is null only if positions_ is empty.
  tdm_position* latest_position_ = nullptr;
  Boundary boundary_ = Boundary::commit;
  // The application has written since boundary_.
  std::atomic<bool> has_writes_ = false;
  // The application has written between the last commit and boundary_.
  bool has_earlier_writes_ = false;
  // The first phase of the current step that follows uncommitted writes outside any phase.
  std::optional<uint64_t> phase_after_unphased_writes_;
  // The cause of the last commit that changed a position.
  std::optional<CommitCause> last_commit_cause_;
  std::string refusal_message_;
};

}  // namespace tidemark
