// The part of RequestHandler that reports each dead owner of a lock to exactly one acquirer.
#include "protocol/engine/request_handler.h"

namespace tidemark {

void RequestHandler::report_dead_owners(Rank rank) {
  const WorkerSession& session = sessions_.get_session(rank);
  const LockId lock = *session.awaited_lock;
  const ShardId shard = to_shard(rank);
  acquires_[rank].uncleared_orphan_count = session.dead_owners.size();
  // The dead owners' shards may forget the orphan only once this shard remembers it.
  if (replicas_.get_replica(shard).get_restart_state().takes_checkpoints)
    log_.append_entry(shard, InheritLockEntry{lock});
  log_.await_replication({shard}, [this, rank, lock, owners = session.dead_owners] {
    for (const Rank owner : owners)
      node_.send_message(node_.get_primary(to_shard(owner)), OrphanReported{owner, lock, rank});
  });
}

void RequestHandler::handle_message(NodeId source, const OrphanReported& report) {
  const ShardId shard = to_shard(report.dead_owner);
  log_.append_entry(shard, ClearOrphanEntry{report.lock});
  log_.await_replication({shard}, [this, source, acquirer = report.acquirer] {
    node_.send_message(source, OrphanCleared{acquirer});
  });
}

void RequestHandler::handle_message(NodeId /*source*/, const OrphanCleared& cleared) {
  if (--acquires_.at(cleared.acquirer).uncleared_orphan_count != 0) return;
  sessions_.get_session(cleared.acquirer).dead_owners.clear();
  grant_lock(cleared.acquirer, TDM_OWNER_DIED);
}

}  // namespace tidemark
