#pragma once

#include "membership/detection/failure_detector.h"
#include "membership/detection/store_client.h"

namespace tidemark::membership {

// What a member concludes from its observations.
struct FailureAssessment {
  std::vector<Eviction> evictions;
  // The description of a detected failure that this node cannot or may not resolve.
  std::optional<std::string> outage_reason;
  // The nodes outside the job of which one must answer before an eviction.
  std::vector<NodeId> awaited_non_members;
  // This node's request to leave. The caller of assess_failures() takes it from Withdrawal.
  std::optional<WithdrawalRequest> withdrawal;
  // The caller also adds the drains that can begin.
  std::vector<DrainRequest> drains;
  std::optional<std::string> copy_refusal;
};

FailureAssessment assess_failures(const NodeView& view, const FailureDetector& detector,
                                  const Prober& prober, const StoreClient& store);

}  // namespace tidemark::membership
