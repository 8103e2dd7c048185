#include "protocol/engine/first_writes.h"

namespace tidemark {

void FirstWrites::record_mapping(Rank rank, BlockId first_block, uint64_t size_bytes) {
  DeferredStages& deferred = sessions_.get_session(rank).deferred_stages;
  // A newer region has a higher address.
  if (first_block < deferred.first_unmapped_block) return;
  deferred.first_unmapped_block = get_next(first_block);
  deferred.is_deferring |=
      !deferred.has_staged && size_bytes >= node_.options.min_first_write_count * kPageSize;
}

void FirstWrites::stage_diff(Rank rank, StageRequest request) {
  DeferredStages& deferred = sessions_.get_session(rank).deferred_stages;
  if (!deferred.is_deferring) {
    deferred.has_staged = true;
    return committer_.stage_diff(rank, std::move(request));
  }
  deferred.page_count += count_pages(request.diff.pages);
  deferred.requests.push_back(std::move(request));
  // Such a rank initializes the data for the others.
  if (deferred.page_count > get_max_moved_page_count(node_)) stage_deferred_diffs(rank);
}

void FirstWrites::stage_deferred_diffs(Rank rank) {
  WorkerSession& session = sessions_.get_session(rank);
  if (session.is_awaiting_homes) return;
  DeferredStages& deferred = session.deferred_stages;
  deferred.is_deferring = false;
  deferred.page_count = 0;
  for (StageRequest& request : std::exchange(deferred.requests, {}))
    stage_diff(rank, std::move(request));
}

void FirstWrites::claim_homes(Rank rank) {
  WorkerSession& session = sessions_.get_session(rank);
  session.is_awaiting_homes = true;
  const DeferredStages& deferred = session.deferred_stages;
  if (deferred.page_count < node_.options.min_first_write_count || !migration_.accepts_claims()) {
    return finish_claim(rank);
  }
  std::map<BlockId, PageMask> pages;
  for (const auto& [compared_pages, diff, checked_diff] : deferred.requests) {
    pages[diff.block] = (pages[diff.block] & ~compared_pages) | diff.pages;
  }
  migration_.claim_homes(rank, pages, [this, rank] { finish_claim(rank); });
}

void FirstWrites::finish_claim(Rank rank) {
  WorkerSession& session = sessions_.get_session(rank);
  sessions_.send_reply(rank, Granted{.barrier_count = node_.barrier_count});
  session.is_awaiting_homes = false;
  stage_deferred_diffs(rank);
}

void FirstWrites::close_interval(Rank rank) {
  sessions_.get_session(rank).deferred_stages.has_staged = false;
  migration_.handle_arrival();
}

}  // namespace tidemark
