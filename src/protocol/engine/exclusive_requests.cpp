// The part of RequestHandler that recalls exclusive pages.
#include "protocol/engine/request_handler.h"

namespace tidemark {
namespace {

// A tick counts this many times while the owner waits for other ranks, which may wait for it.
constexpr unsigned kBlockedTickWeight = 60;

bool awaits_other_ranks(const WorkerSession& session) {
  const std::optional<WorkerRequest>& request = session.open_request;
  return session.awaited_lock || session.is_awaiting_condition ||
         (request && (std::holds_alternative<FetchRequest>(*request) ||
                      std::holds_alternative<FileLockRequest>(*request) ||
                      std::holds_alternative<UnprotectRequest>(*request)));
}

}  // namespace

bool RequestHandler::suspend_commit(Rank rank, CommitRequest& request) {
  std::vector<PageSet> missing = ownership_.list_missing_returns(rank, request);
  if (missing.empty()) return false;
  WorkerSession& session = sessions_.get_session(rank);
  session.open_request.reset();
  session.suspended_commit = std::move(request);
  sessions_.send_reply(rank, Recalled{std::move(missing)});
  return true;
}

void RequestHandler::handle_request(Rank rank, ReturnRequest& request) {
  WorkerSession& session = sessions_.get_session(rank);
  recall_tick_counts_[rank] = 0;
  if (!session.suspended_commit) {
    ownership_.accept_pages(rank, request.pages);
    return sessions_.send_reply(rank, Acknowledged{});
  }
  CommitRequest commit = *std::exchange(session.suspended_commit, std::nullopt);
  merge_page_sets(commit.returned_pages, request.pages);
  if (commit.unreproducible_event.empty())
    commit.unreproducible_event = std::move(request.unreproducible_event);
  // The queue outlives the epoch, and delays the commit like any other.
  node_.defer_continuation([this, rank, commit = std::move(commit)] {
    sessions_.get_session(rank).queued_requests.emplace_back(commit);
    process_requests(rank);
  });
}

void RequestHandler::handle_recall(Rank rank) {
  interrupt_wait_for_recall(rank);
  if (!timed_ranks_.insert(rank).second) return;
  recall_tick_counts_[rank] = 0;
  schedule_recall_tick(rank);
}

void RequestHandler::interrupt_wait_for_recall(Rank rank) {
  if (!sessions_.get_session(rank).awaited_barrier) return;
  std::vector<PageSet> recalled = log_.get_exclusive_pages().list_recalled_pages(rank);
  if (recalled.empty()) return;
  sessions_.send_recall(rank, std::move(recalled));
}

void RequestHandler::schedule_recall_tick(Rank rank) {
  node_.replay_host->schedule_tick([this, rank, lifetime = std::weak_ptr(lifetime_)] {
    if (!lifetime.expired()) handle_recall_tick(rank);
  });
}

// A second execution beside the live one could not be verified, so the replay replaces the worker.
void RequestHandler::handle_recall_tick(Rank rank) {
  WorkerSession& session = sessions_.get_session(rank);
  ExclusivePages& pages = log_.get_exclusive_pages();
  if (session.has_failed || pages.list_recalled_pages(rank).empty()) {
    timed_ranks_.erase(rank);
    return;
  }
  unsigned& tick_count = recall_tick_counts_[rank];
  tick_count += awaits_other_ranks(session) && !is_degraded() ? kBlockedTickWeight : 1;
  if (tick_count < node_.options.recall_timeout_tick_count) return schedule_recall_tick(rank);
  ++node_.statistics.recall_timeout_count;
  pages.disable_grants(rank);
  session.has_failed = true;
  node_.host.report_recall_timeout(rank);
  node_.host.report_worker_failure(rank, session.incarnation);
}

}  // namespace tidemark
