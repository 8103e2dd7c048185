// The part of RequestHandler that serves the exit of a worker.
#include <fmt/format.h>

#include "protocol/engine/request_handler.h"

namespace tidemark {

void RequestHandler::handle_request(Rank rank, const ExitRequest& request) {
  sessions_.get_session(rank).open_request = request;
  exits_.add_finished_rank(rank);
  if (exits_.can_exit(rank)) acknowledge_request(rank);
}

void RequestHandler::handle_exit_change(Rank rank) {
  const std::optional<WorkerRequest>& request = sessions_.get_session(rank).open_request;
  if (request && std::holds_alternative<ExitRequest>(*request)) acknowledge_request(rank);
  process_requests(rank);
}

void RequestHandler::handle_exit(Rank rank) {
  const WorkerSession& session = sessions_.get_session(rank);
  const CommitRecord& record = replicas_.get_record(rank);
  if (record.state != RankState::alive) return;
  const bool is_waiting = session.awaited_barrier || session.awaited_lock || session.open_commit;
  if (is_waiting || (session.is_initialized && !record.is_finalized)) {
    return node_.host.end_job(
        1, fmt::format("rank {} exited without completing tdm_finalize_worker", to_index(rank)));
  }
  release_file_lock(rank);
  exits_.add_finished_rank(rank);
  if (!exits_.is_sending_pages(rank)) {
    log_.append_entry(to_shard(rank), ExitEntry{});
    checkpoints_.handle_exit(rank);
  }
  log_.await_replication({to_shard(rank)}, [this, rank] { barrier_.add_exit(rank); });
}

}  // namespace tidemark
