#pragma once

#include "protocol/commit/messages.h"

namespace tidemark {

// An interval of a local rank, once all its homes have sealed it and it is committed or published.
struct CommittedInterval {
  Rank writer{};
  // The diffs for homes on other nodes, with those nodes.
  std::vector<std::pair<NodeId, BlockDiff>> remote_diffs;
  // The number of all diffs.
  size_t diff_count = 0;
  WriteRuns combined_writes;
  // The acknowledgement of each home's node.
  std::map<NodeId, SealAck> acks;
};

// Follows commits on the writer's node.
class CommitObserver {
 public:
  virtual ~CommitObserver() = default;

  // The pages of `block` whose writes the observer delivers, so that no home seals them.
  virtual PageMask get_combined_pages(BlockId block) const = 0;
  // Precedes the reply to the writer.
  virtual void handle_commit(CommittedInterval& interval) = 0;
};

// The part of an interval that is homed on this node.
struct SealedInterval {
  // The writer's node.
  NodeId source{};
  // Both are in ascending block order, and `pages` names each block once.
  std::vector<HomeDiff> diffs;
  std::vector<PageSet> pages;
  // The subset of `pages` that has no diffs, because the replica has copied them from the worker.
  std::vector<PageSet> unsent_pages;
  SealAck ack;
};

// Follows commits on a home's node.
class SealObserver {
 public:
  virtual ~SealObserver() = default;

  // Completes interval.ack, which has its key and its version. The interval may never commit.
  virtual void handle_seal(SealedInterval& interval) = 0;
  // The committed interval is about to be applied.
  virtual void handle_apply(const SealedInterval& interval) = 0;
};

}  // namespace tidemark
