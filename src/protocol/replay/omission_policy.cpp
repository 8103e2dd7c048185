#include "protocol/replay/omission_policy.h"

#include <algorithm>

namespace tidemark {
namespace {

// A page that the protocol thread encodes costs about as much as this many diffs from a worker.
constexpr double kEncodedPageCost = 4;
constexpr double kWeightDecayPerBarrier = 63.0 / 64;
constexpr uint64_t kPauseGrowthFactor = 4;

}  // namespace

void OmissionPolicy::record_commit(const Measurement& commit, const ProtocolOptions& options) {
  if (diff_reason_) {
    if (commit.is_barrier && --remaining_barrier_count_ == 0) diff_reason_.reset();
    return;
  }
  if (!commit.is_trial) return;
  trial_.commit_checkpoint_count += commit.has_commit_checkpoint ? 1 : 0;
  trial_.unsent_page_count += static_cast<double>(commit.unsent_page_count);
  trial_.encoded_page_count += static_cast<double>(commit.encoded_page_count);
  if (!commit.is_barrier) return;
  ++trial_.weighted_barrier_count;
  if (++trial_.barrier_count >= options.min_trial_barrier_count)
    diff_reason_ = evaluate_trial(options);
  if (!diff_reason_) {
    for (double* sum : {&trial_.weighted_barrier_count, &trial_.commit_checkpoint_count,
                        &trial_.unsent_page_count, &trial_.encoded_page_count}) {
      *sum *= kWeightDecayPerBarrier;
    }
    return;
  }
  // A trial that has outlasted the previous pause has paid for itself.
  if (trial_.barrier_count > pause_barrier_count_)
    pause_barrier_count_ = options.min_trial_barrier_count;
  remaining_barrier_count_ = pause_barrier_count_ *= kPauseGrowthFactor;
  trial_ = {};
}

std::optional<DiffReason> OmissionPolicy::evaluate_trial(const ProtocolOptions& options) const {
  const double min_page_count = options.min_unsent_page_count * trial_.weighted_barrier_count;
  const double cost = kEncodedPageCost * trial_.encoded_page_count;
  if (trial_.unsent_page_count >= min_page_count + cost) return std::nullopt;
  if (trial_.commit_checkpoint_count >= 1) return DiffReason::commit_checkpoints;
  return cost > min_page_count ? DiffReason::resent_pages : DiffReason::few_pages;
}

}  // namespace tidemark
