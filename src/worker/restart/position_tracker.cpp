#include "worker/restart/position_tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>

#include "common/identifiers.h"

namespace tidemark {
namespace {

const char* get_name(CommitCause cause) {
  constexpr std::array kNames{"release", "condition wait", "barrier", "finalization"};
  return kNames.at(to_index(cause));
}

}  // namespace

void PositionTracker::add_position(tdm_position* position, bool had_writes) {
  PositionState& state = positions_.try_emplace(position, PositionState{*position}).first->second;
  state.minimum_phase = 0;
  state.mapping_number = ++mapping_count_;
  latest_position_ = position;
  has_writes_ = had_writes;
}

void PositionTracker::remove_positions(const void* begin, const void* end) {
  positions_.erase(positions_.lower_bound(begin), positions_.lower_bound(end));
  if (positions_.contains(latest_position_)) return;
  const auto newest = std::ranges::max_element(
      positions_, {}, [](const auto& entry) { return entry.second.mapping_number; });
  latest_position_ = newest == positions_.end() ? nullptr : newest->first;
  boundary_ = Boundary::commit;
}

PositionTracker::PositionState& PositionTracker::get_state(tdm_position* position) {
  const auto entry = positions_.find(position);
  if (entry != positions_.end()) return entry->second;
  throw std::invalid_argument(
      fmt::format("position {} was not returned by tdm_map_position, or its region has been freed",
                  fmt::ptr(position)));
}

void PositionTracker::store_position(tdm_position* position, tdm_position value,
                                     Boundary boundary) {
  has_earlier_writes_ |= has_writes_;
  *position = value;
  has_writes_ = false;
  latest_position_ = position;
  boundary_ = boundary;
}

bool PositionTracker::begin_phase(tdm_position* position, int64_t phase) {
  PositionState& state = get_state(position);
  const auto number = static_cast<uint64_t>(phase);
  if (phase < 0 || number < state.minimum_phase) {
    throw std::invalid_argument(
        fmt::format("phase {} is below {} in step {}; phases must ascend from 0 within a step",
                    phase, state.minimum_phase, position->step));
  }
  state.minimum_phase = number + 1;
  state.is_phase_skipped = number < position->next_phase;
  state.is_phase_open = !state.is_phase_skipped;
  if (state.is_phase_skipped) {
    // The commit of this phase has included the writes that precede it.
    if (has_writes_ && boundary_ != Boundary::phase_begin) {
      refuse_commits(
          fmt::format("after a restart, this rank repeats writes that are outside any phase: a "
                      "phase is missing "
                      "before phase {} in step {}",
                      phase, position->step));
    }
    return false;
  }
  // Such writes are correct if the step ends before the next commit.
  if (has_writes_ && boundary_ != Boundary::phase_begin && !phase_after_unphased_writes_) {
    phase_after_unphased_writes_ = number;
  }
  open_phase({position, number});
  return true;
}

void PositionTracker::open_phase(Phase phase) {
  store_position(phase.position, {phase.position->step, phase.number + 1}, Boundary::phase_begin);
}

PositionTracker::Phase PositionTracker::suspend_phase() {
  const Phase phase{latest_position_, latest_position_->next_phase - 1};
  store_position(phase.position, {phase.position->step, phase.number}, Boundary::phase_end);
  return phase;
}

void PositionTracker::end_phase(tdm_position* position) {
  get_state(position).is_phase_open = false;
  if (boundary_ == Boundary::phase_begin) {
    has_earlier_writes_ |= has_writes_.exchange(false);
    boundary_ = Boundary::phase_end;
    if (are_checks_enabled_ && has_earlier_writes_) protect_pages_();
  } else if (boundary_ == Boundary::commit && has_writes_) {
    refuse_commits("writes follow the commit that ended their phase: " + describe_missing_phase());
  }
}

// Writes between the commit of a step's last phase and the step's end are correct unless they are
// in the phase's block. Only a skipped phase tells, by their absence.
void PositionTracker::check_skipped_writes(const tdm_position& position, PositionState& state) {
  const bool was_skipped = std::exchange(state.is_phase_skipped, false);
  const bool was_open = std::exchange(state.is_phase_open, false);
  if (!should_check_skips_()) return;
  if (was_skipped && !has_writes_) state.skipped_end = position;
  if (was_open && boundary_ == Boundary::commit && has_writes_ && state.skipped_end &&
      state.skipped_end->next_phase == position.next_phase) {
    refuse_commits(
        fmt::format("phase {} writes after its commit and does not call tdm_end_phase, and this "
                    "rank has skipped "
                    "those writes in step {} after a restart",
                    position.next_phase - 1, state.skipped_end->step));
  }
}

void PositionTracker::advance_step(tdm_position* position) {
  PositionState& state = get_state(position);
  check_skipped_writes(*position, state);
  state.minimum_phase = 0;
  phase_after_unphased_writes_.reset();
  store_position(position, {position->step + 1, 0}, Boundary::step_end);
  if (are_checks_enabled_ && has_earlier_writes_) protect_pages_();
}

bool PositionTracker::update_committed_values() {
  bool has_changed = false;
  for (auto& [position, state] : positions_) {
    const tdm_position previous = std::exchange(state.committed_value, *position);
    has_changed |= previous.step != position->step || previous.next_phase != position->next_phase;
  }
  return has_changed;
}

void PositionTracker::check_commit(CommitCause cause) {
  throw_if_refused();
  const bool has_advanced = update_committed_values();
  // A C program may assign to its position, before or after the writes that the position describes.
  const bool is_in_phase =
      boundary_ == Boundary::phase_begin || (boundary_ == Boundary::commit && has_advanced);
  if (positions_.empty()) {
    // The program keeps its position in its own variables, or has not reached its first loop.
  } else if (phase_after_unphased_writes_) {
    refuse_commits(fmt::format(
        "this {} commits writes that are outside any phase: a phase is missing before phase {} in "
        "step {}",
        get_name(cause), *phase_after_unphased_writes_, latest_position_->step));
  } else if (!is_in_phase && has_writes_) {
    refuse_commits(fmt::format("this {} commits writes that are outside any phase: {}",
                               get_name(cause), describe_missing_phase()));
  } else if (!is_in_phase && cause == CommitCause::barrier && boundary_ != Boundary::step_end) {
    refuse_commits("this barrier is outside any phase: " + describe_missing_phase());
  }
  if (has_advanced) last_commit_cause_ = cause;
  boundary_ = Boundary::commit;
  has_earlier_writes_ = false;
}

std::string PositionTracker::describe_missing_phase() const {
  const auto [step, next_phase] = *latest_position_;
  std::string text = fmt::format("phase {} is missing in step {}", next_phase, step);
  if (next_phase != 0 && boundary_ == Boundary::commit && last_commit_cause_) {
    text += fmt::format(", because an earlier {} ended phase {}", get_name(*last_commit_cause_),
                        next_phase - 1);
  }
  return text;
}

void PositionTracker::refuse_commits(const std::string& reason) {
  if (!are_checks_enabled_) return;
  refusal_message_ = reason +
                     ". A restarted rank would repeat or skip this part of the program. Put all "
                     "shared writes in phases, with at most one critical section or barrier at the "
                     "end of each phase; see docs/guide/restartable.md";
  throw_if_refused();
}

void PositionTracker::throw_if_refused() const {
  if (!refusal_message_.empty()) throw std::invalid_argument(refusal_message_);
}

}  // namespace tidemark
