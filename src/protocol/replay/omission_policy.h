#pragma once

#include <optional>

#include "protocol/types/diff_reason.h"
#include "protocol/types/protocol_options.h"

namespace tidemark {

// Measures whether omitting a rank's diffs saves more than it costs. A trial begins at the rank's
// first barrier. If it does not pay, the rank sends diffs for a growing number of barriers before
// the next one. See journal/decisions/automatic-replication.md.
class OmissionPolicy {
 public:
  // The effects of one commit.
  struct Measurement {
    bool is_barrier = false;
    // Whether its worker was allowed to omit diffs.
    bool is_trial = false;
    bool has_commit_checkpoint = false;
    uint64_t unsent_page_count = 0;
    // The pages that the node has encoded since the previous commit: whole, or as omitted diffs.
    uint64_t encoded_page_count = 0;
  };

  void record_commit(const Measurement& commit, const ProtocolOptions& options);
  // Returns nothing during a trial.
  std::optional<DiffReason> get_diff_reason() const { return diff_reason_; }

 private:
  // Older barriers have less weight in these sums.
  struct Trial {
    uint64_t barrier_count = 0;
    double weighted_barrier_count = 0;
    double commit_checkpoint_count = 0;
    double unsent_page_count = 0;
    double encoded_page_count = 0;
  };

  std::optional<DiffReason> evaluate_trial(const ProtocolOptions& options) const;

  std::optional<DiffReason> diff_reason_ = DiffReason::missing_barrier;
  Trial trial_;
  uint64_t pause_barrier_count_ = 0;
  uint64_t remaining_barrier_count_ = 1;
};

}  // namespace tidemark
