#include "simulator/memory_replay_host.h"

#include "common/check.h"

namespace tidemark::simulator {
namespace {

ReplayOutcome read_pages(const CommitState& state, const std::vector<PageSet>& page_sets) {
  ReplayOutcome outcome;
  std::vector<std::byte> block(kBlockSize);
  for (const PageSet& pages : page_sets) {
    for (unsigned index = 0; index < kPagesPerBlock; ++index) {
      if ((pages.pages >> index & 1) == 0) continue;
      const auto page = state.pages.find({pages.block, index});
      if (page == state.pages.end()) return {"the worker has no valid copy of a requested page"};
      std::memcpy(block.data() + index * kPageSize, page->second.data(), kPageSize);
    }
    outcome.pages.push_back(encode_image(pages, block.data()));
  }
  return outcome;
}

}  // namespace

std::optional<ReplayPoint> MemoryReplayHost::replay_rank(const ReplayPlan& plan,
                                                         bool is_audit) const {
  const StoredCheckpoint& stored = shards_.at(plan.shard).at(plan.checkpoint);
  if (failed_shards_.contains(plan.shard)) return std::nullopt;
  for (const auto& [commit_count, pages, hash] : plan.page_hashes) {
    const ReplayPoint point = replay_model_log(stored.bytes, stored.log, commit_count, true);
    const ReplayOutcome outcome = read_pages(states_.at(point.state_index), {pages});
    loop_.count_branch("exclusive: hash verified");
    if (!outcome.error.empty() || hash_image(outcome.pages.front()) != hash)
      loop_.report_violation("P1", "a replay differs from the hash of a returned page");
  }
  return replay_model_log(stored.bytes, stored.log, plan.commit_count, is_audit);
}

ReplayOutcome MemoryReplayHost::read_replayed_pages(ReplayPoint point,
                                                    const std::vector<PageSet>& pages) const {
  if (point.is_inside_interval && !pages.empty())
    loop_.report_violation("P1", "an interval checkpoint must return pages, but has none");
  return read_pages(states_.at(point.state_index), pages);
}

bool MemoryReplayHost::begin_write(ShardId shard) {
  if (failed_shards_.contains(shard)) return false;
  if (loop_.get_random().draw_below(1000) >= scenario_.checkpoints->disk_errors_per_mille)
    return true;
  loop_.count_branch("checkpoint: disk full");
  failed_shards_.insert(shard);
  handlers_.schedule_error(draw_disk_delay(), shard);
  return false;
}

void MemoryReplayHost::open_checkpoint(ShardId shard, CheckpointId checkpoint,
                                       const InputLogSummary& earlier_inputs) {
  const auto [stored, is_new] = shards_[shard].try_emplace(checkpoint);
  TIDEMARK_CHECK(is_new);
  stored->second.log.resize(earlier_inputs.size_bytes);
}

InputLogSummary MemoryReplayHost::summarize_input_log(ShardId shard,
                                                      CheckpointId checkpoint) const {
  return {shards_.at(shard).at(checkpoint).log.size()};
}

void MemoryReplayHost::adopt_checkpoint(ShardId shard, CheckpointId checkpoint) {
  const std::span<const std::byte> bytes = offers_.at(shard).get_view();
  shards_.at(shard).at(checkpoint).bytes.assign(bytes.begin(), bytes.end());
}

uint64_t MemoryReplayHost::count_shared_bytes(const PartAddress& address) const {
  const std::vector<std::byte>& base = shards_.at(address.shard).at(address.base.value()).bytes;
  const std::vector<std::byte>& bytes = shards_.at(address.shard).at(address.checkpoint).bytes;
  return std::ranges::mismatch(base, bytes).in1 - base.begin();
}

void MemoryReplayHost::read_checkpoint_part(const PartAddress& address, size_t size,
                                            std::function<void(Bytes)> on_read) {
  const std::vector<std::byte>& bytes =
      shards_.at(address.shard).at(address.checkpoint).get_file(address.file);
  if (failed_shards_.contains(address.shard)) return;
  TIDEMARK_CHECK(!address.base || shards_.at(address.shard).contains(*address.base));
  TIDEMARK_CHECK(address.offset + size <= bytes.size());
  if (address.file == CheckpointFile::input_log) loop_.count_branch("checkpoint: input log copied");
  const Bytes part = Bytes::copy_from(std::span(bytes).subspan(address.offset, size));
  handlers_.schedule_continuation(draw_disk_delay(), [on_read, part] { on_read(part); });
}

void MemoryReplayHost::store_checkpoint_part(const PartAddress& address, Bytes bytes,
                                             std::function<void()> on_stored,
                                             std::function<void()> on_missing_chunk) {
  if (!shards_[address.shard].contains(address.checkpoint) || !begin_write(address.shard)) return;
  if (address.encoding == PartEncoding::chunk_references &&
      (to_index(address.checkpoint) + address.offset) % 16 == 15) {
    loop_.count_branch("checkpoint: missing chunk");
    return handlers_.schedule_continuation(draw_disk_delay(), std::move(on_missing_chunk));
  }
  TIDEMARK_CHECK(!address.base || shards_.at(address.shard).contains(*address.base));
  StoredCheckpoint& checkpoint = shards_.at(address.shard).at(address.checkpoint);
  std::vector<std::byte>& stored = checkpoint.get_file(address.file);
  // The base's file replaces the parts of an earlier epoch's transfer, as in CheckpointStore.
  if (address.base && !std::exchange(checkpoint.has_part_with_base, true)) stored.clear();
  if (address.base && stored.size() < address.offset) {
    // Parts that arrive later overwrite what is not shared.
    const std::vector<std::byte>& base = shards_.at(address.shard).at(*address.base).bytes;
    const size_t end = std::min<size_t>(base.size(), address.offset);
    for (size_t offset = stored.size(); offset < end; ++offset) stored.push_back(base[offset]);
  }
  stored.resize(std::max<size_t>(stored.size(), address.offset + bytes.size()));
  std::memcpy(stored.data() + address.offset, bytes.data(), bytes.size());
  handlers_.schedule_continuation(draw_disk_delay(), std::move(on_stored));
}

void MemoryReplayHost::store_inputs(ShardId shard, Bytes bytes) {
  if (shards_[shard].empty() || !begin_write(shard)) return;
  for (auto& [checkpoint, stored] : shards_[shard]) {
    stored.log.insert(stored.log.end(), bytes.data(), bytes.data() + bytes.size());
  }
  if (!loop_.get_random().draw_chance(scenario_.checkpoints->slow_write_percent)) return;
  loop_.count_branch("checkpoint: slow disk");
  ++backlog_count_;
  handlers_.schedule_continuation(loop_.draw_delay(10 * scenario_.timing.bulk_delay),
                                  [this] { --backlog_count_; });
}

void MemoryReplayHost::retain_checkpoints(ShardId shard, std::vector<CheckpointId> checkpoints) {
  TIDEMARK_CHECK(checkpoints.size() <= 2);
  std::erase_if(shards_[shard], [&](const auto& entry) {
    return std::ranges::find(checkpoints, entry.first) == checkpoints.end();
  });
  if (shards_[shard].empty()) failed_shards_.erase(shard);
}

std::string MemoryReplayHost::get_storage_error(ShardId shard) const {
  return failed_shards_.contains(shard) ? "the disk is full" : "";
}

std::shared_ptr<void> MemoryReplayHost::start_detached_replay(
    const ReplayPlan& plan, std::vector<PageSet> pages,
    std::function<void(ReplayOutcome)> on_finished) {
  const bool is_audit = pages.empty();
  ReplayOutcome outcome{get_storage_error(plan.shard)};
  if (const std::optional<ReplayPoint> point = replay_rank(plan, is_audit)) {
    const CommitState& state = states_.at(point->state_index);
    const uint64_t first_index = replay_rank({plan.shard, plan.checkpoint, 0}, true)->state_index;
    if (state.unreproducible_state_index > first_index) {
      loop_.report_violation("P1", "a replay depends on an unreproducible event");
    }
    outcome = read_pages(state, pages);
  }
  if (!is_audit && handlers_.has_rank_exited(plan.shard)) {
    // Diffs need no replay of such a rank, so neither may the automatic mode.
    if (scenario_.options.replication == ReplicationMode::automatic)
      loop_.report_violation("P1", "the pages of an exited rank depend on a replay");
    if (scenario_.checkpoints->fails_rebuild_after_exit) outcome = {"its replay diverged"};
  }
  if (is_audit && loop_.get_random().draw_chance(scenario_.checkpoints->divergence_percent)) {
    loop_.count_branch("unsent: failed audit");
    outcome.error = "its replay diverged";
  }
  return schedule_outcome(std::move(outcome), std::move(on_finished));
}

std::shared_ptr<void> MemoryReplayHost::start_trial_restore(
    const ReplayPlan& plan, std::function<void(ReplayOutcome)> on_finished) {
  ReplayOutcome outcome{get_storage_error(plan.shard)};
  // A commit checkpoint is taken before its commit.
  if (plan.commit_count > 1) loop_.report_violation("moves", "a held rank has committed");
  replay_rank(plan);
  if (loop_.get_random().draw_chance(scenario_.checkpoints->divergence_percent))
    outcome.error = "its checkpoint cannot be restored";
  return schedule_outcome(std::move(outcome), std::move(on_finished));
}

void MemoryReplayHost::schedule_tick(std::function<void()> on_tick) {
  handlers_.schedule_continuation(loop_.draw_delay(scenario_.timing.bulk_delay),
                                  std::move(on_tick));
}

std::shared_ptr<void> MemoryReplayHost::schedule_outcome(
    ReplayOutcome outcome, std::function<void(ReplayOutcome)> on_finished) {
  const auto handle = std::make_shared<bool>();
  handlers_.schedule_continuation(loop_.draw_delay(scenario_.timing.bulk_delay),
                                  [on_finished, outcome, weak_handle = std::weak_ptr(handle)] {
                                    if (!weak_handle.expired()) on_finished(outcome);
                                  });
  return handle;
}

}  // namespace tidemark::simulator
