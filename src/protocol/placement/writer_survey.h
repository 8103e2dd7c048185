#pragma once

#include "protocol/placement/messages.h"
#include "protocol/placement/migration_policy.h"
#include "protocol/replication/replica_set.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Collects the first writers of the pages that have never moved at the root, in one pass over the
// tree. They come either from the homes, which have seen the commits, or from the claims of ranks
// that have yet to commit.
class WriterSurvey {
 public:
  using Handler = std::function<void(const FirstWritersReply&)>;
  // Whether a local rank has completed its commit for the next barrier, or will commit no more.
  using ArrivalPredicate = std::function<bool(Rank)>;

  WriterSurvey(const Endpoint<PlacementMessage>& node, const NodeTree& reply_tree,
               const ReplicaSet& replicas, MigrationPolicy& policy, ArrivalPredicate has_arrived)
      : node_(node),
        reply_tree_(reply_tree),
        replicas_(replicas),
        policy_(policy),
        has_arrived_(std::move(has_arrived)) {}

  // The root calls this, for one survey at a time. A survey of claims completes only when every
  // rank has made a claim or has arrived.
  void start_survey(FirstWritersQuery query, Handler on_complete);
  // The local `rank` is about to commit `pages`, and waits for a survey of claims.
  void add_claim(Rank rank, const std::map<BlockId, PageMask>& pages);
  // Call when a local rank has arrived.
  void answer_if_ready();

  void handle_message(NodeId source, const FirstWritersQuery& query);
  void handle_message(NodeId source, const FirstWritersReply& reply);

 private:
  void add_stored_pages(FirstWritersReply& reply) const;

  const Endpoint<PlacementMessage>& node_;
  // It has the root of the barriers' tree. Queries use that one, so they follow the last release.
  const NodeTree& reply_tree_;
  const ReplicaSet& replicas_;
  MigrationPolicy& policy_;
  const ArrivalPredicate has_arrived_;

  std::optional<FirstWritersQuery> open_query_;
  std::set<Rank> claiming_ranks_;
  FirstWritersReply claims_;
  FirstWritersReply subtree_;
  // How many of this node and its children have answered the query.
  size_t answered_count_ = 0;
  Handler on_complete_;
};

}  // namespace tidemark
