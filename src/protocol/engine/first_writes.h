#pragma once

#include "protocol/commit/committer.h"
#include "protocol/engine/worker_sessions.h"
#include "protocol/placement/migration.h"

namespace tidemark {

// Defers the diffs that a worker stages after it has mapped a new region, so that it can claim
// their pages before any diff travels to an initial home; see Migration and ClaimRequest.
class FirstWrites {
 public:
  FirstWrites(const NodeEnvironment& node, WorkerSessions& sessions, Committer& committer,
              Migration& migration)
      : node_(node), sessions_(sessions), committer_(committer), migration_(migration) {}

  void record_mapping(Rank rank, BlockId first_block, uint64_t size_bytes);
  // Passes `request` to the Committer, now or in stage_deferred_diffs().
  void stage_diff(Rank rank, StageRequest request);
  // Precedes whatever waits for the staged diffs. Does nothing while the rank awaits its homes.
  void stage_deferred_diffs(Rank rank);
  void claim_homes(Rank rank);
  // Answers the rank's open ClaimRequest, and stages its deferred diffs.
  void finish_claim(Rank rank);
  // Follows the completion of each commit, and a rank's exit.
  void close_interval(Rank rank);

 private:
  const NodeEnvironment& node_;
  WorkerSessions& sessions_;
  Committer& committer_;
  Migration& migration_;
};

}  // namespace tidemark
