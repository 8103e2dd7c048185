#include "node/replay/replay_service.h"

#include <spdlog/spdlog.h>

#include "common/checkpoint_causes.h"

namespace tidemark {
namespace {

// Shorter than the write timeout, at which all replicas discard the checkpoint.
constexpr std::chrono::seconds kRelocationTimeout{10};

constexpr size_t kMaxLoggedReasonCount = 4;

size_t compute_max_queued_bytes(uint64_t memory_limit_bytes) {
  return std::clamp(memory_limit_bytes / 64, uint64_t{2} << 20, uint64_t{128} << 20);
}

}  // namespace

ReplayService::ReplayService(asio::io_context& io_context, const NodeOptions& options,
                             NodeProtocol& protocol, ProcessLauncher& launcher,
                             int node_memory_descriptor, const Profiler& profiler,
                             CheckpointStatistics& statistics)
    : context_{io_context, options, launcher, node_memory_descriptor},
      protocol_(protocol),
      profiler_(profiler),
      statistics_(statistics),
      store_(io_context,
             {.directory = options.restart.directory,
              .max_queued_bytes = compute_max_queued_bytes(options.memory_limit_bytes),
              .max_memory_bytes = options.memory_limit_bytes / 4,
              .replay_timeout = options.unavailable_timeout},
             [this](ShardId shard) { protocol_.handle_storage_error(shard); }),
      timer_(std::chrono::milliseconds(options.restart.max_replay_time_ms)) {}

void ReplayService::add_worker(Rank rank, bool has_replayed) {
  ranks_.insert(rank);
  pinned_ranks_.insert(rank);
  timer_.add_worker(rank, profiler_.get_compute_duration(rank, Clock::now()), has_replayed);
}

void ReplayService::remove_worker(Rank rank) {
  ranks_.erase(rank);
  unprotected_ranks_.erase(rank);
  timer_.remove_worker(rank);
  preparations_.erase(rank);
  withdraw_checkpoint(rank);
}

void ReplayService::offer_checkpoint(Rank rank, const CheckpointRequest& request,
                                     FileDescriptor file) {
  const double pause_seconds = 1e-9 * static_cast<double>(request.pause_ns);
  if (!request.is_part_of_commit) {
    spdlog::debug("rank {} paused {:.3f} s for a checkpoint of {} bytes", to_index(rank),
                  pause_seconds, request.size_bytes);
  }
  ++statistics_.checkpoint_count;
  statistics_.file_bytes += request.size_bytes;
  statistics_.pause_seconds += pause_seconds;
  statistics_.max_pause_seconds = std::max(statistics_.max_pause_seconds, pause_seconds);
  unprotected_ranks_.erase(rank);
  if (request.cause.starts_with(kUnorderedThreadsPrefix) &&
      unordered_causes_.insert(request.cause).second) {
    spdlog::warn("the sums of rank {} can differ between runs, because {}", to_index(rank),
                 request.cause);
  }
  offers_[rank] = {request, std::move(file)};
}

void ReplayService::withdraw_checkpoint(Rank rank) {
  if (auto offer = offers_.extract(rank)) store_.release_file(std::move(offer.mapped().file));
}

void ReplayService::handle_lost_protection(Rank rank, const std::string& reason) {
  timer_.record_lost_protection(rank, Clock::now());
  if (!unprotected_ranks_.insert(rank).second) return;
#ifdef __SANITIZE_ADDRESS__
  // A sanitizer build of Tidemark protects no rank, so only `tidemark status` gives the reason.
  return;
#endif
  // `tidemark doctor` shows only errors.
  const bool is_trial_job = context_.options.command.front() == get_trial_program();
  // Sizes and descriptor numbers vary between the repetitions of one reason.
  std::string kind = reason;
  std::erase_if(kind, [](unsigned char character) { return std::isdigit(character) != 0; });
  std::set<std::string>& kinds = logged_reasons_[rank];
  if (kinds.size() < kMaxLoggedReasonCount && kinds.insert(kind).second) {
    spdlog::log(is_trial_job ? spdlog::level::err : spdlog::level::warn,
                "rank {} is not protected: {}", to_index(rank), reason);
  }
}

void ReplayService::prepare_replay(const ReplayPlan& plan,
                                   std::function<void(ReplayFiles)> on_opened) {
  spdlog::debug("rank {} replays {} commits", to_index(plan.shard), plan.commit_count);
  ++statistics_.replay_count;
  auto& callback = preparations_[to_rank(plan.shard)];
  callback = std::make_shared<std::function<void(ReplayFiles)>>(std::move(on_opened));
  store_.open_replay_files(plan.shard, plan.checkpoint,
                           [this, rank = to_rank(plan.shard),
                            weak_callback = std::weak_ptr(callback)](ReplayFiles files) {
                             const auto live = weak_callback.lock();
                             if (!live) return;
                             pinned_ranks_.insert(rank);
                             (*live)(std::move(files));
                           });
}

std::vector<Rank> ReplayService::take_stalled_ranks(const Configuration* configuration) {
  if (configuration == nullptr || store_.get_stall_time() < kRelocationTimeout) return {};
  std::vector<Rank> ranks;
  for (const auto& [rank, callback] : preparations_) {
    const ShardId shard = to_shard(rank);
    if (pinned_ranks_.contains(rank) || !store_.get_error(shard).empty()) continue;
    const ShardReplica& replica = protocol_.get_replica(shard);
    if (!replica.get_restart_state().selected ||
        std::ranges::count(configuration->get_placement(shard).replicas, true,
                           &Replica::is_in_sync) < 2) {
      continue;
    }
    spdlog::warn("rank {} restarts on another node, because the disk of {} does not respond",
                 to_index(rank), context_.options.restart.directory);
    pinned_ranks_.insert(rank);
    ranks.push_back(rank);
    // The backup must open its checkpoint before the write timeout.
    store_.set_stall_time(kRelocationTimeout);
  }
  return ranks;
}

void ReplayService::handle_tick(Clock::duration interval) {
  const Clock::time_point now = Clock::now();
  for (const Rank rank : ranks_) {
    if (timer_.is_due(rank, profiler_.get_compute_duration(rank, now), now)) {
      protocol_.request_checkpoint(rank);
    }
  }
  store_.advance_time(interval);
  detached_replays_.remove_if([](const auto& replay) { return replay.expired(); });
  for (const std::weak_ptr<DetachedReplay>& weak_replay : detached_replays_) {
    if (const auto replay = weak_replay.lock()) replay->advance_time(interval);
  }
  for (const auto& on_tick : std::exchange(tick_callbacks_, {}))
    protocol_.run_continuation(on_tick);
  record_disk_use();
}

void ReplayService::record_disk_use() {
  statistics_.peak_disk_bytes = std::max(statistics_.peak_disk_bytes, store_.count_bytes());
}

void ReplayService::open_checkpoint(ShardId shard, CheckpointId checkpoint,
                                    const InputLogSummary& earlier_inputs) {
  store_.open_checkpoint(shard, checkpoint, earlier_inputs);
}

InputLogSummary ReplayService::summarize_input_log(ShardId shard, CheckpointId checkpoint) const {
  return store_.summarize_input_log(shard, checkpoint);
}

void ReplayService::adopt_checkpoint(ShardId shard, CheckpointId checkpoint) {
  const Rank rank = to_rank(shard);
  Offer& offer = offers_.at(rank);
  timer_.record_checkpoint(rank, profiler_.get_compute_duration(rank, Clock::now()),
                           std::chrono::nanoseconds(offer.request.pause_ns));
  store_.adopt_checkpoint(shard, checkpoint, std::move(offer.file), offer.request.size_bytes,
                          /*is_extensible=*/offer.request.is_part_of_commit);
}

void ReplayService::read_checkpoint_part(const PartAddress& address, size_t size,
                                         std::function<void(Bytes)> on_read) {
  store_.read_part(address, size, [this, on_read](Bytes bytes) {
    protocol_.run_continuation([&] { on_read(std::move(bytes)); });
  });
}

void ReplayService::store_checkpoint_part(const PartAddress& address, Bytes bytes,
                                          std::function<void()> on_stored,
                                          std::function<void()> on_missing_chunk) {
  store_.store_part(
      address, std::move(bytes), [this, on_stored] { protocol_.run_continuation(on_stored); },
      [this, on_missing_chunk] { protocol_.run_continuation(on_missing_chunk); });
}

void ReplayService::store_inputs(ShardId shard, Bytes bytes) {
  if (ranks_.contains(to_rank(shard))) statistics_.input_log_bytes += bytes.size();
  store_.store_inputs(shard, bytes);
}

void ReplayService::retain_checkpoints(ShardId shard, std::vector<CheckpointId> checkpoints) {
  record_disk_use();
  store_.retain_checkpoints(shard, checkpoints);
}

std::shared_ptr<void> ReplayService::start_detached_replay(
    const ReplayPlan& plan, std::vector<PageSet> pages,
    std::function<void(ReplayOutcome)> on_finished) {
  ++statistics_.detached_replay_count;
  return start_process(plan, {plan.commit_count, true, std::move(pages)}, std::move(on_finished));
}

std::shared_ptr<void> ReplayService::start_trial_restore(
    const ReplayPlan& plan, std::function<void(ReplayOutcome)> on_finished) {
  return start_process(plan, {.is_detached = true}, std::move(on_finished));
}

std::shared_ptr<void> ReplayService::start_process(const ReplayPlan& plan, ReplaySettings settings,
                                                   std::function<void(ReplayOutcome)> on_finished) {
  settings.page_hashes = plan.page_hashes;
  const auto replay = std::make_shared<DetachedReplay>(
      context_, to_rank(plan.shard), std::move(settings),
      [this, on_finished = std::move(on_finished)](ReplayOutcome outcome) {
        protocol_.run_continuation([&] { on_finished(std::move(outcome)); });
      });
  detached_replays_.push_back(replay);
  store_.open_replay_files(
      plan.shard, plan.checkpoint,
      [weak_replay = std::weak_ptr(replay)](ReplayFiles files) {
        if (const auto live = weak_replay.lock()) live->start_process(std::move(files));
      },
      plan.access);
  return replay;
}

}  // namespace tidemark
