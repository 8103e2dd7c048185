#include "worker/restart/split_barrier_tracker.h"

#include <stdexcept>
#include <utility>

namespace tidemark {

// All ranks contribute the same value, so the maximum preserves it. CheckpointTrigger has the slot
// TDM_REDUCTION_SLOT_COUNT.
ReductionKey get_previous_result_key(ReductionKey key) {
  return {key.slot + (2U + to_index(key.operation)) * TDM_REDUCTION_SLOT_COUNT,
          ReductionOperation::maximum, key.kind};
}

void SplitBarrierTracker::add_position(tdm_position* position, uint64_t barrier_count) {
  if (positions_.contains(position)) return;
  const SplitBarrierRecord& record = get_split_barrier_record(&position->step);
  positions_[position] = {};
  const bool is_at_arrival =
      record.step == position->step && record.next_phase == position->next_phase;
  if (is_at_arrival && barrier_count != 0 && record.unmarked_barrier_count == barrier_count)
    stage_ = Stage::unknown;
  if (position->step == 0 && position->next_phase == 0) {
    // A second half in this new loop says nothing about the reads before it.
    if (stage_ == Stage::ambiguous) has_read_ = false;
    return;
  }
  may_skip_arrival_ = true;
  if (record.barrier_count != barrier_count || !is_at_arrival) {
    ++earlier_loop_count_;
    return;
  }
  // No call identifies an arrival that has ended its step, so the repetition begins here. If both
  // halves are at the end of the loop, the rank is already past the second.
  stage_ = record.next_phase != 0 || record.spans_steps != 0 ? Stage::repeating : Stage::ambiguous;
  earlier_half_count_ = record.earlier_half_count;
  marked_position_ = position;
  marked_next_phase_ = position->next_phase;
}

void SplitBarrierTracker::remove_positions(const void* begin, const void* end) {
  positions_.erase(positions_.lower_bound(begin), positions_.lower_bound(end));
  if (!positions_.contains(position_)) position_ = nullptr;
  if (!positions_.contains(marked_position_)) marked_position_ = nullptr;
}

bool SplitBarrierTracker::record_read() {
  has_read_ = true;
  return stage_ == Stage::repeating;
}

void SplitBarrierTracker::collect_reads() {
  if (!has_read_.exchange(false) || stage_ == Stage::outside) return;
  has_read_previous_value_ |= stage_ == Stage::repeating;
  has_ambiguous_read_ |= stage_ == Stage::ambiguous;
  is_refused_ |= stage_ == Stage::unknown;
}

void SplitBarrierTracker::begin_phase(tdm_position* position, uint64_t phase, bool should_run) {
  collect_reads();
  const auto entry = positions_.find(position);
  if (entry == positions_.end()) return;
  position_ = position;
  if (position == marked_position_ && phase + 1 >= marked_next_phase_) {
    marked_position_ = nullptr;
    // The second half of the step's earlier barrier may have ended the repetition.
    if (!should_run) stage_ = Stage::repeating;
  }
  if (stage_ == Stage::inside && commit_phase_ == 0) entry->second.spans_steps = true;
}

void SplitBarrierTracker::advance_step(tdm_position* position) {
  collect_reads();
  if (!positions_.contains(position)) return;
  if (position == marked_position_) marked_position_ = nullptr;
  attribute_unmatched_half(position);
  position_ = position;
}

void SplitBarrierTracker::attribute_unmatched_half(tdm_position* position) {
  if (position->next_phase != 0 || !std::exchange(has_unmatched_half_, false)) return;
  positions_.at(position).spans_steps |= position->step == 1;
}

// Only a program that assigns to its position needs this count; begin_phase() identifies an
// arrival.
void SplitBarrierTracker::count_second_half() {
  if (positions_.size() != 1) return;
  tdm_position* const position = positions_.begin()->first;
  const SplitBarrierRecord& record = get_split_barrier_record(&position->step);
  if (stage_ == Stage::inside && record.next_phase == 0 && record.spans_steps == 0) return;
  if (std::exchange(counted_step_, position->step) != position->step) half_count_ = 0;
  ++half_count_;
}

void SplitBarrierTracker::prepare_commit(bool is_read_only) {
  // A critical section that only reads may precede the arrival.
  if (is_read_only && marked_position_ != nullptr && is_repetition_open()) return;
  if (is_read_only && stage_ == Stage::unknown && !has_read_ && !is_refused_) return;
  end_barrier();
  is_refused_ |= has_read_previous_value_;
  if (is_refused_) {
    throw std::invalid_argument(
        "this rank has started again inside a split barrier, where tdm_get_reduction or "
        "tdm_get_barrier_count may have returned the value of another barrier. Use "
        "tdm_begin_split_barrier, and tdm_end_split_barrier outside any phase; see "
        "docs/guide/restartable.md");
  }
}

bool SplitBarrierTracker::mark_arrival(uint64_t barrier_count) {
  // A program that assigns to its only position calls no function with it.
  tdm_position* const position = positions_.size() == 1 ? positions_.begin()->first : position_;
  if (position == nullptr) return false;
  SplitBarrierRecord& record = get_split_barrier_record(&position->step);
  attribute_unmatched_half(position);
  if (positions_.at(position).spans_steps) record.spans_steps = 1;
  const bool is_counted = positions_.size() == 1 && position->step == counted_step_;
  record.earlier_half_count = is_counted && position->next_phase != 0 ? half_count_ : 0;
  record.barrier_count = barrier_count + 1;
  record.step = position->step;
  record.next_phase = position->next_phase;
  return true;
}

void SplitBarrierTracker::record_unmarked_arrival(uint64_t barrier_count) {
  for (const auto& [position, state] : positions_) {
    if (position_ != nullptr && position != position_) continue;
    SplitBarrierRecord& record = get_split_barrier_record(&position->step);
    record.unmarked_barrier_count = barrier_count + 1;
    record.step = position->step;
    record.next_phase = position->next_phase;
  }
}

void SplitBarrierTracker::begin_barrier() {
  has_read_ = has_ambiguous_read_ = may_skip_arrival_ = false;
  marked_position_ = nullptr;
  if (position_ != nullptr) commit_phase_ = position_->next_phase;
  stage_ = Stage::inside;
}

void SplitBarrierTracker::end_barrier() {
  collect_reads();
  stage_ = Stage::outside;
}

void SplitBarrierTracker::end_repetition() {
  count_second_half();
  has_unmatched_half_ |= stage_ == Stage::outside && !may_skip_arrival_;
  const bool may_end_earlier_loop = earlier_loop_count_ != 0;
  if (may_end_earlier_loop) --earlier_loop_count_;
  if (!is_repetition_open()) return;
  if (marked_position_ != nullptr && earlier_half_count_ != 0) {
    --earlier_half_count_;
    return;
  }
  end_barrier();
  is_refused_ |= has_ambiguous_read_;
  if (marked_position_ != nullptr && marked_next_phase_ == 0 && may_end_earlier_loop) {
    stage_ = Stage::ambiguous;
  }
  has_read_previous_value_ = false;
}

}  // namespace tidemark
