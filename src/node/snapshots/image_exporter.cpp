#include "node/snapshots/image_exporter.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "node/workers/move_requirements.h"
#include "node/workers/worker_environment.h"
#include "protocol/types/path_use_summary.h"
#include "snapshot/file_states.h"
#include "snapshot/used_files.h"

namespace tidemark {
namespace {

// A rank that resumes in main has neither the copies nor the list of its outputs. The running job
// stays exact, because the rank may still create or replace them.
std::optional<UnverifiedResult> find_lost_output(Rank rank, const StreamUsage& usage) {
  const SampleOutput& output = usage.sample_output;
  if (output.path.empty() ||
      (!output.is_on_earlier_host && usage.sample_host_id == identify_parent_directory("/"))) {
    return std::nullopt;
  }
  return UnverifiedResult{rank, fmt::format("it has continued on another host, and its output {} "
                                            "is only on the earlier host's disk, or lost with it",
                                            output.path)};
}

}  // namespace

std::string describe_image_options(const NodeOptions& options) {
  return fmt::format("{} {} {} {}", to_index(options.restart.mode),
                     to_index(options.restart.replication), options.diagnosis.is_checking_races,
                     options.restart.common_directories);
}

void ImageExporter::begin_snapshot(uint64_t barrier_count, const UndoDirectory& journal) {
  snapshot_ = std::make_shared<Snapshot>(Snapshot{barrier_count, journal});
  for (const Region& region : protocol_.get_home_map().get_regions())
    snapshot_->old_regions.insert(region.first_block);
  for (const RankStatus& status : protocol_.get_rank_statuses()) add_rank(status);
}

void ImageExporter::add_rank(const RankStatus& status) {
  const Rank rank = status.rank;
  const RestartState& restart = protocol_.get_replica(to_shard(rank)).get_restart_state();
  if (!restart.needs_snapshot_image) {
    const std::optional<UnverifiedResult> result = find_lost_output(rank, restart.stream_usage);
    if (result && !std::exchange(has_warned_of_lost_output_, true))
      spdlog::warn("after a resume from this snapshot, {}", describe_result(*result));
    return merge_result(snapshot_->unverified_result, result);
  }
  Export& entry = snapshot_->exports[rank];
  if (!restart.takes_checkpoints) return omit_image(entry, "the job has --restart phases");
  if (status.activity == RankActivity::exited) return handle_exit(rank);
  // record_reply() interrupts a rank that is not live yet.
  if (status.activity != RankActivity::starting && status.activity != RankActivity::replaying)
    workers_.send_reply(rank, Granted{.is_interruption = true});
}

ImageExporter::Export* ImageExporter::find_uncut_export(Rank rank) {
  if (!snapshot_) return nullptr;
  const auto entry = snapshot_->exports.find(rank);
  return entry == snapshot_->exports.end() || entry->second.has_cut ? nullptr : &entry->second;
}

void ImageExporter::record_reply(Rank rank, const WorkerReply& reply) {
  const auto* granted = std::get_if<Granted>(&reply);
  const bool is_grant = granted != nullptr && !granted->is_interruption;
  if (is_grant && held_ranks_.erase(rank) != 0) workers_.send_reply(rank, Acknowledged{});
  Export* const entry = find_uncut_export(rank);
  if (entry == nullptr) return;
  entry->has_grant |= is_grant;
  if (std::holds_alternative<Initialized>(reply))
    workers_.send_reply(rank, Granted{.is_interruption = true});
  if (const auto* mapped = std::get_if<RegionMapped>(&reply);
      mapped != nullptr && !snapshot_->old_regions.contains(mapped->first_block)) {
    if (const Region* region = protocol_.get_home_map().find_region(mapped->first_block))
      snapshot_->new_regions.emplace(region->first_block, *region);
  }
}

void ImageExporter::offer_checkpoint(Rank rank, const CheckpointRequest& request,
                                     const FileDescriptor& file) {
  Export* const entry = find_uncut_export(rank);
  if (entry == nullptr) return;
  entry->candidate = {{.rank = rank, .checkpoint_streams = request.streams},
                      std::make_shared<ReplayFiles>(ReplayFiles{
                          .checkpoint = FileDescriptor(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0)),
                          .checkpoint_size = request.size_bytes})};
}

void ImageExporter::handle_cut(Rank rank, const SnapshotCut& cut, const StreamOffsets& streams) {
  Export* const entry = find_uncut_export(rank);
  if (entry == nullptr) return workers_.send_reply(rank, Acknowledged{});
  if (std::string obstacle = cut.view_size_bytes ? "" : find_log_obstacle(rank);
      !obstacle.empty()) {
    omit_image(*entry, std::move(obstacle));
    // A stop fails without this image, and other ranks may wait for this one until then.
    return workers_.send_reply(rank, Acknowledged{});
  }
  entry->has_cut = true;
  if (std::optional<Source> candidate = std::exchange(entry->candidate, std::nullopt);
      cut.view_size_bytes) {
    entry->source = std::move(candidate.value());
    entry->source.files->checkpoint_size -= *cut.view_size_bytes;
  } else {
    open_log_files(rank, entry->source.image);
  }
  entry->source.image.final_streams = streams;
  entry->source.used_paths = cut.used_paths;
  const CommitRecord& record = protocol_.get_replica(to_shard(rank)).get_record();
  snapshot_->path_uses.merge(summarize_path_uses(record.path_uses, snapshot_->barrier_count));
  if (record.unverified_reason)
    merge_result(snapshot_->unverified_result, UnverifiedResult{rank, *record.unverified_reason});
  if (entry->has_grant) {
    workers_.send_reply(rank, Acknowledged{});
  } else {
    held_ranks_.insert(rank);
  }
  advance_exports();
}

std::string ImageExporter::find_log_obstacle(Rank rank) const {
  const RestartState& restart = protocol_.get_replica(to_shard(rank)).get_restart_state();
  if (!restart.selected) return restart.explain_missing_protection();
  // A snapshot stores no PageHash, which would bind the replay of a log to the snapshot's pages.
  return options_.restart.has_exclusive_pages
             ? "it has taken no checkpoint at the barrier, which --exclusive-pages requires"
             : "";
}

void ImageExporter::open_log_files(Rank rank, RankImage& image) {
  const ShardReplica& replica = protocol_.get_replica(to_shard(rank));
  const RestartState& restart = replica.get_restart_state();
  const ReplayPlan plan = restart.plan_replay(to_shard(rank), replica.get_record().interval);
  image = {.rank = rank,
           .commit_count = plan.commit_count,
           .checkpoint_streams = restart.selected.value().streams};
  replays_.open_replay_files(
      plan, [this, rank, weak_snapshot = std::weak_ptr(snapshot_),
             log_size = restart.get_log_size(restart.selected.value())](ReplayFiles files) {
        if (weak_snapshot.expired()) return;
        files.log_size = log_size;
        snapshot_->exports.at(rank).source.files = std::make_shared<ReplayFiles>(std::move(files));
        advance_exports();
      });
}

void ImageExporter::handle_exit(Rank rank) {
  if (Export* const entry = find_uncut_export(rank))
    omit_image(*entry, "it has exited inside the barrier");
}

void ImageExporter::omit_image(Export& entry, std::string reason) {
  entry = {
      .source = {.files = std::make_shared<ReplayFiles>(ReplayFiles{.error = std::move(reason)})},
      .has_cut = true};
  // The protocol may be the caller, and must not be reentered.
  disk_thread_.post_task_with_continuation(
      [this] { return std::bind_front(&ImageExporter::advance_exports, this); });
}

void ImageExporter::handle_part_written(std::string description) {
  snapshot_->part_description = std::move(description);
  advance_exports();
}

void ImageExporter::advance_exports() {
  if (!snapshot_) return;
  for (auto& [rank, entry] : snapshot_->exports) {
    if (entry.source.files && !std::exchange(entry.is_writing, true))
      write_image(rank, entry.source);
  }
  if (!snapshot_->exports.empty() || !snapshot_->part_description) return;
  if (snapshot_->images.images.empty() || !has_other_hosts(options_)) return report_part();
  if (!std::exchange(snapshot_->has_local_states, true)) write_local_states();
}

void ImageExporter::write_local_states() {
  disk_thread_.post_task_with_continuation(
      [this, journal = snapshot_->journal, images = snapshot_->images,
       common_directories = options_.restart.common_directories,
       barrier_count = snapshot_->barrier_count,
       weak_snapshot = std::weak_ptr(snapshot_)]() mutable {
        try {
          store_node_states(journal, barrier_count, common_directories, images);
        } catch (const std::exception& exception) {
          if (images.missing_reason.empty()) images.missing_reason = exception.what();
        }
        return [this, images, weak_snapshot] {
          if (weak_snapshot.expired()) return;
          snapshot_->images = images;
          report_part();
        };
      });
}

void ImageExporter::write_image(Rank rank, const Source& source) {
  disk_thread_.post_task_with_continuation(
      [this, rank, image = source.image, files = source.files, used_paths = source.used_paths,
       runtime = runtime_, ownership = ownership_, directory = options_.snapshots.directory,
       journal = snapshot_->journal, barrier_count = snapshot_->barrier_count,
       weak_snapshot = std::weak_ptr(snapshot_)]() mutable -> DiskThread::Continuation {
        if (weak_snapshot.expired()) return {};
        ImageSet images;
        std::string error;
        try {
          if (files->error.empty()) {
            ownership->abandon_moved_journal(journal, barrier_count);
            // No manifest with this image can precede the lock.
            ownership->lock_journal(directory);
            images.build_id = runtime->store_files(directory);
            image.checkpoint = write_image_file(directory, barrier_count, files->checkpoint,
                                                files->checkpoint_size);
            image.log = write_image_file(directory, barrier_count, files->log, files->log_size);
            store_used_paths(journal, barrier_count, rank, used_paths);
            images.images = {image};
          } else {
            images.missing_reason = fmt::format("rank {}: {}", to_index(rank), files->error);
          }
        } catch (const std::exception& exception) {
          error = fmt::format("the image of rank {}: {}", to_index(rank), exception.what());
        }
        *files = {};
        return [this, rank, images, error, weak_snapshot] {
          if (weak_snapshot.expired()) return;
          if (!error.empty()) snapshot_->error = error;
          snapshot_->images.merge_images(images);
          snapshot_->exports.erase(rank);
          advance_exports();
        };
      });
}

void ImageExporter::report_part() {
  const std::shared_ptr<Snapshot> snapshot = std::exchange(snapshot_, nullptr);
  spdlog::debug("wrote the images of barrier {}", snapshot->barrier_count);
  auto json = nlohmann::json::parse(*snapshot->part_description);
  if (json.is_object() &&
      (!snapshot->images.is_empty() || !snapshot->error.empty() || snapshot->unverified_result)) {
    snapshot->images.path_uses = std::move(snapshot->path_uses);
    for (auto& [block, region] : snapshot->new_regions)
      snapshot->images.new_regions.push_back(std::move(region));
    snapshot->images.unverified_result = std::move(snapshot->unverified_result);
    snapshot->images.command = options_.command;
    snapshot->images.options = describe_image_options(options_);
    json["image_set"] = encode_image_set(snapshot->images);
    json["image_error"] = snapshot->error;
  }
  protocol_.handle_snapshot_part(
      json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace tidemark
