// A rank that starts again in main has passed the split barrier at which it had arrived, but runs
// the phases between its halves, which must see the previous barrier's count and reductions. See
// journal/bugs/reduction-inside-split-barrier.md.
#pragma once

#include <atomic>
#include <map>

#include "heap/region_series.h"
#include "protocol/types/reductions.h"
#include "tidemark/tidemark.h"

namespace tidemark {

// The key under which a split barrier's results have the previous barrier's result for `key`.
ReductionKey get_previous_result_key(ReductionKey key);

// The calls tdm_wait_barrier, tdm_arrive_at_barrier and tdm_begin_split_barrier.
enum class ArrivalKind : uint8_t { whole, unmarked, marked };

// Any thread may call record_read(). One thread at a time calls the other functions.
class SplitBarrierTracker {
 public:
  // `position` is a result of map_position(). The other functions ignore any other position.
  // `barrier_count` omits the internal barriers that follow the program's last one.
  void add_position(tdm_position* position, uint64_t barrier_count);
  // Removes the positions at the addresses [begin, end).
  void remove_positions(const void* begin, const void* end);

  // These two follow the functions of tidemark.h with the same names.
  void begin_phase(tdm_position* position, uint64_t phase, bool should_run);
  void advance_step(tdm_position* position);

  // Precedes each commit of the application, and may write to the pages of the positions. Throws
  // std::invalid_argument once the program may have read a value of the wrong barrier.
  // `is_read_only` holds for a release or condition wait without writes.
  void prepare_commit(bool is_read_only = false);
  // Follows prepare_commit() in tdm_begin_split_barrier. Returns whether it has marked a position.
  bool mark_arrival(uint64_t barrier_count);
  // Takes the place of mark_arrival() for any other first half. A rank that starts again there
  // cannot tell which barrier's value a read needs, so prepare_commit() refuses all of them.
  void record_unmarked_arrival(uint64_t barrier_count);
  // These precede the commit of any arrival, and the wait for that barrier.
  void begin_barrier();
  void end_barrier();
  // For each tdm_end_split_barrier, before end_barrier().
  void end_repetition();

  // For each read of the count or of a reduction. Returns whether the previous barrier's applies.
  bool record_read();

 private:
  enum class Stage : uint8_t {
    outside,
    inside,
    // A restarted rank is between the halves of a marked barrier.
    repeating,
    // It may be past the second half, and gets the latest values unless a second half follows.
    ambiguous,
    // A restarted rank is between an arrival without a mark and its next commit.
    unknown,
  };

  struct PositionState {
    // Step 0 had an unmatched second half, or a phase has begun inside a barrier that ended a step.
    bool spans_steps = false;
  };

  // Attributes the reads since its last call to `stage_`.
  void collect_reads();
  void attribute_unmatched_half(tdm_position* position);
  void count_second_half();
  bool is_repetition_open() const {
    return stage_ == Stage::repeating || stage_ == Stage::ambiguous;
  }

  std::map<tdm_position*, PositionState, std::less<>> positions_;
  // That of the latest phase or step, or null.
  tdm_position* position_ = nullptr;
  // The position of a restarted rank's marked arrival, until the program has passed that arrival.
  tdm_position* marked_position_ = nullptr;
  uint64_t marked_next_phase_ = 0;
  // The second halves that precede that arrival in its step, and that may follow earlier loops.
  uint64_t earlier_half_count_ = 0;
  uint64_t earlier_loop_count_ = 0;
  // The second halves that this process has called in `counted_step_`.
  uint64_t half_count_ = 0;
  uint64_t counted_step_ = 0;
  // From a restart in main until the next arrival.
  bool may_skip_arrival_ = false;
  // The current step has called a second half that had no first half.
  bool has_unmatched_half_ = false;
  std::atomic<Stage> stage_ = Stage::outside;
  std::atomic<bool> has_read_ = false;
  // The `next_phase` of the commit with which `stage_` began.
  uint64_t commit_phase_ = 0;
  bool has_read_previous_value_ = false;
  bool has_ambiguous_read_ = false;
  bool is_refused_ = false;
};

}  // namespace tidemark
