#pragma once

#include "protocol/placement/messages.h"
#include "protocol/placement/migration_policy.h"
#include "protocol/replication/replica_set.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Collects the first writers of the pages that have never moved at the root, in one pass over the
// tree.
class WriterSurvey {
 public:
  using Handler = std::function<void(const FirstWritersReply&)>;

  WriterSurvey(const Endpoint<PlacementMessage>& node, const NodeTree& reply_tree,
               const ReplicaSet& replicas, MigrationPolicy& policy)
      : node_(node), reply_tree_(reply_tree), replicas_(replicas), policy_(policy) {}

  // The root calls this, once every rank has arrived at the barrier.
  void start_survey(Handler on_complete);

  void handle_message(NodeId source, const FirstWritersQuery& query);
  void handle_message(NodeId source, const FirstWritersReply& reply);

 private:
  void add_stored_pages(FirstWritersReply& reply) const;

  const Endpoint<PlacementMessage>& node_;
  // It has the root of the barriers' tree. Queries use that one, so they follow the last release.
  const NodeTree& reply_tree_;
  const ReplicaSet& replicas_;
  MigrationPolicy& policy_;
  FirstWritersReply subtree_;
  // How many of this node and its children have answered the query.
  size_t answered_count_ = 0;
  Handler on_complete_;
};

}  // namespace tidemark
