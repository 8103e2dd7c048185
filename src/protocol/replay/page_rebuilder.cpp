#include "protocol/replay/page_rebuilder.h"

#include <fmt/format.h>

namespace tidemark {

void PageRebuilder::enter_epoch() {
  log_ = nullptr;
  on_rebuilt_ = nullptr;
  // The pages and the rank's private memory must come from one replay, so they share a worker.
  std::erase_if(rebuilds_, [this](const auto& entry) {
    return !node_.is_primary(entry.first) ||
           node_.configuration->get_placement(entry.first).incarnation != entry.second.incarnation;
  });
}

bool PageRebuilder::has_missing_pages() const {
  return std::ranges::any_of(replicas_.get_primary_shards(), [this](ShardId shard) {
    return replicas_.get_replica(shard).lacks_unsent_pages();
  });
}

void PageRebuilder::rebuild_pages(ReplicatedLog& log, Continuation on_rebuilt) {
  log_ = &log;
  on_rebuilt_ = std::move(on_rebuilt);
  std::erase_if(rebuilds_, [this](const auto& entry) {
    return !replicas_.get_replica(entry.first).lacks_unsent_pages();
  });
  for (const ShardId shard : replicas_.get_primary_shards()) {
    const ShardReplica& replica = replicas_.get_replica(shard);
    if (!replica.lacks_unsent_pages()) continue;
    get_rebuild(shard);
    if (replica.get_record().state != RankState::alive) start_detached_replay(shard);
  }
  install_finished_pages();
}

PageRebuilder::Rebuild& PageRebuilder::get_rebuild(ShardId shard) {
  const IntervalId interval = replicas_.get_replica(shard).get_record().interval;
  Rebuild& rebuild = rebuilds_[shard];
  // This node may have missed epochs in which another primary rebuilt the pages.
  if (rebuild.interval != interval) rebuild = {interval};
  rebuild.incarnation = node_.configuration->get_placement(shard).incarnation;
  return rebuild;
}

void PageRebuilder::handle_replayed_pages(ShardId shard, std::vector<PageImage> pages) {
  if (replicas_.get_replica(shard).lacks_unsent_pages())
    finish_replay(shard, {.pages = std::move(pages)});
}

// A missing output file loses the rank, but a detached replay needs no file.
void PageRebuilder::handle_replay_failure(ShardId shard) {
  if (replicas_.get_replica(shard).lacks_unsent_pages()) start_detached_replay(shard);
}

void PageRebuilder::start_detached_replay(ShardId shard) {
  const ShardReplica& replica = replicas_.get_replica(shard);
  Rebuild& rebuild = get_rebuild(shard);
  if (rebuild.detached_replay || rebuild.outcome) return;
  rebuild.detached_replay = node_.replay_host->start_detached_replay(
      replica.get_restart_state().plan_replay(shard, rebuild.interval), replica.list_unsent_pages(),
      std::bind_front(&PageRebuilder::finish_replay, this, shard));
}

void PageRebuilder::finish_replay(ShardId shard, ReplayOutcome outcome) {
  Rebuild& rebuild = get_rebuild(shard);
  rebuild.outcome = std::move(outcome);
  rebuild.detached_replay.reset();
  if (log_ != nullptr) install_finished_pages();
}

void PageRebuilder::install_finished_pages() {
  for (auto rebuild = rebuilds_.begin(); rebuild != rebuilds_.end();) {
    if (!rebuild->second.outcome) {
      ++rebuild;
      continue;
    }
    const ShardId shard = rebuild->first;
    const std::string error = install_pages(shard, *rebuild->second.outcome);
    if (!error.empty()) {
      const std::string reason = fmt::format(
          "the pages of rank {} cannot be rebuilt on node {}, so the job can continue only from a "
          "snapshot: {}",
          to_index(shard), to_index(node_.self), error);
      if (replicas_.get_record(to_rank(shard)).state != RankState::exited) {
        log_ = nullptr;
        return node_.host.end_job(1, reason);
      }
      // The final barrier has completed, after which few programs access shared memory.
      log_->append_entry(shard, AbandonPagesEntry{reason});
    }
    rebuild = rebuilds_.erase(rebuild);
  }
  if (!rebuilds_.empty()) return;
  log_ = nullptr;
  std::exchange(on_rebuilt_, nullptr)();
}

std::string PageRebuilder::install_pages(ShardId shard, ReplayOutcome outcome) {
  if (!outcome.error.empty()) return outcome.error;
  const ShardReplica& replica = replicas_.get_replica(shard);
  for (PageImage& image : outcome.pages) {
    image.pages &= replica.get_unsent_pages(image.contents.block);
    if (image.pages == 0) continue;
    // A later replay of this commit must reproduce the pages that no commit has hashed.
    if (node_.options.exclusive_page_period != 0) {
      const PageHash hash{to_index(replica.get_record().interval), image.get_page_set(),
                          hash_image(image)};
      log_->append_entry(shard, PageHashEntry{{hash}});
    }
    node_.statistics.rebuilt_page_count += count_pages(image.pages);
    log_->append_entry(shard, InstallEntry{std::move(image)});
  }
  return replica.lacks_unsent_pages() ? "its replay has not returned all of them" : "";
}

}  // namespace tidemark
