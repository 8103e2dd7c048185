// The part of RequestHandler that serves FileLockRequest.
#include "protocol/engine/request_handler.h"

namespace tidemark {

std::optional<LockId> RequestHandler::get_file_lock(Rank rank) const {
  return replicas_.get_replica(to_shard(rank)).get_restart_state().file_lock;
}

void RequestHandler::handle_request(Rank rank, const FileLockRequest& request) {
  sessions_.get_session(rank).open_request = request;
  release_file_lock(rank);
  if (request.lock) return locks_.acquire_lock(rank, *request.lock);
  log_.await_replication({to_shard(rank)}, [this, rank] { acknowledge_request(rank); });
}

// The worker's next OutputRequest replicates the entry, and confirms that the epoch is current.
bool RequestHandler::grant_file_lock(Rank rank, LockId lock) {
  const std::optional<WorkerRequest>& request = sessions_.get_session(rank).open_request;
  const auto* file_request = request ? std::get_if<FileLockRequest>(&*request) : nullptr;
  if (file_request == nullptr || file_request->lock != lock) return false;
  log_.append_entry(to_shard(rank), FileLockEntry{lock});
  acknowledge_request(rank);
  return true;
}

// No successor may believe that it has the lock once another rank has.
void RequestHandler::release_file_lock(Rank rank) {
  const std::optional<LockId> lock = get_file_lock(rank);
  if (!lock) return;
  log_.append_entry(to_shard(rank), FileLockEntry{});
  log_.await_replication({to_shard(rank)}, [this, lock] { locks_.release_token(*lock); });
}

}  // namespace tidemark
