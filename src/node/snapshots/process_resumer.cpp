#include "node/snapshots/process_resumer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "common/files.h"
#include "node/snapshots/image_exporter.h"
#include "snapshot/directory.h"
#include "snapshot/local_journal.h"
#include "snapshot/staging_directory.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxTrialCount = 4;
constexpr std::chrono::milliseconds kLockPollInterval{50};
constexpr const char* kDataRemedy =
    "a program with TDM_RESTARTABLE or TDM_RESUMABLE can use the snapshot's memory alone with "
    "--ignore-images";

ReplayFiles open_image_files(const fs::path& directory, const RankImage& image) {
  return {open_image_file(directory, image.checkpoint), open_image_file(directory, image.log),
          image.checkpoint.size_bytes, image.log.size_bytes};
}

std::string join_paths(const std::set<fs::path>& paths) {
  return fmt::format("{}",
                     fmt::join(std::vector<std::string>(paths.begin(), paths.end()), " and "));
}

}  // namespace

struct ProcessResumer::Preparation {
  ProcessRequest request;
  ImageSet images;
  std::optional<FileRollback> rollback;
  std::string unverified_reason;
  // It guards `is_cancelled`, and the calls of Context::has_lease.
  std::mutex mutex;
  bool is_cancelled = false;

  uint64_t get_barrier_count() const { return request.manifest.header.barrier_count; }
  const SnapshotProcesses& get_processes() const { return request.manifest.processes.value(); }
};

// Only the disk thread changes it.
struct ProcessResumer::Context {
  void check_job(Preparation& preparation) const;
  void verify_images(Preparation& preparation) const;
  // Waits while this node has no lease. Throws if the preparation is cancelled.
  void await_lease(Preparation& preparation) const;
  // The same for the lease of `rollback_lock` too.
  void await_rollback_lease(Preparation& preparation) const;
  void lock_exclusively(Preparation& preparation);
  // Follows lock_exclusively() in a shared directory.
  void check_generation(const Preparation& preparation) const;
  // Applies the records, and the truncations of the tee files of `images`.
  void apply_rollback(Preparation& preparation, const std::vector<RankImage>& images) const;
  void roll_back_files(Preparation& preparation);
  void plan_own_disk(Preparation& preparation);
  void roll_back_own_disk(Preparation& preparation);
  void check_files(const Preparation& preparation) const;
  std::string find_local_change(const ResumePoint::GenerationId& id) const;
  ImageSet read_images(const ResumePoint::GenerationId& id) const;
  void lock_shared(bool has_images) const;
  // Precedes the start of a worker whose changes the resumed directory's journal will not have.
  void leave_journal(const ResumePoint::GenerationId& id, const UndoDirectory& own_journal);
  UndoDirectory get_journal(const Preparation& preparation) const {
    return {directory, preparation.request.manifest.lineage_id};
  }
  bool has_records(const Preparation& preparation) const {
    return !get_journal(preparation)
                .list_entries(".record", preparation.get_barrier_count())
                .empty();
  }

  const NodeOptions options;
  const fs::path directory;
  const std::shared_ptr<const StoredRuntime> runtime;
  const std::shared_ptr<JournalOwnership> ownership;
  const std::function<bool()> has_lease;
  std::unique_ptr<DirectoryLock> rollback_lock;
  bool has_left_journal = false;
  // The result of check_local_files().
  std::optional<std::string> local_change;
};

void ProcessResumer::Context::check_job(Preparation& preparation) const {
  const uint64_t build_id = preparation.get_processes().build_id;
  if (build_id != runtime->get_build_id()) {
    throw std::runtime_error(fmt::format(
        "the snapshot's processes continue only under the build of Tidemark that wrote them; "
        "{}. Otherwise {}",
        StoredRuntime::describe_continuation(directory, build_id), kDataRemedy));
  }
  preparation.images = decode_image_set(preparation.get_processes().image_set);
  const ImageSet& images = preparation.images;
  std::string difference;
  if (images.images.size() != options.layout.worker_count) {
    difference = fmt::format("--workers {}", images.images.size());
  } else if (images.command != options.command) {
    difference = fmt::format("the command `{}`", fmt::join(images.command, " "));
  } else if (images.options != describe_image_options(options)) {
    difference = "the same --restart, --replication, --check-races and --common-directory";
  }
  if (difference.empty()) return;
  throw std::runtime_error(fmt::format(
      "the snapshot's processes continue only with {}. Otherwise {}", difference, kDataRemedy));
}

void ProcessResumer::Context::verify_images(Preparation& preparation) const {
  const fs::path manifest_path = directory / preparation.request.manifest_name;
  open_trusted_file(manifest_path);
  // Another build's journal may have another layout.
  check_job(preparation);
  if (!get_journal(preparation).has_generation(preparation.get_processes())) {
    throw DamagedSnapshot(fmt::format("the undo journal {} does not lead to {}",
                                      get_journal(preparation).get_path().string(),
                                      manifest_path.string()));
  }
  for (const RankImage& image : preparation.images.images) open_image_files(directory, image);
}

void ProcessResumer::Context::await_lease(Preparation& preparation) const {
  for (;; std::this_thread::sleep_for(kLockPollInterval)) {
    const std::scoped_lock lock(preparation.mutex);
    if (preparation.is_cancelled) throw std::runtime_error("the epoch has ended");
    if (has_lease()) return;
  }
}

void ProcessResumer::Context::await_rollback_lease(Preparation& preparation) const {
  const std::shared_ptr<const RecordLease> lease = rollback_lock->get_lease();
  for (;; std::this_thread::sleep_for(kLockPollInterval)) {
    await_lease(preparation);
    if (lease->is_superseded)
      throw SupersededJob("another job has taken over " + directory.string());
    if (BootClock::now() < lease->deadline.load()) return;
  }
}

void ProcessResumer::Context::lock_exclusively(Preparation& preparation) {
  rollback_lock = ownership->open_lock(directory);
  const auto deadline = std::chrono::steady_clock::now() + options.start_timeout;
  for (unsigned attempt_count = 0;; std::this_thread::sleep_for(kLockPollInterval)) {
    await_lease(preparation);
    const DirectoryLock::Result result = rollback_lock->try_lock_exclusive();
    if (result == DirectoryLock::Result::locked) break;
    if (result == DirectoryLock::Result::awaiting_expiry) continue;
    const std::string reason = fmt::format("a node of another job still uses {}",
                                           (directory / kUndoDirectoryName).string());
    if (std::chrono::steady_clock::now() > deadline)
      throw std::runtime_error(reason + " after --start-timeout; end that job first");
    if (attempt_count++ * kLockPollInterval == std::chrono::seconds(1))
      spdlog::warn("{}; waiting until the start timeout", reason);
  }
  remove_staging_directories(directory);
  if (has_records(preparation)) get_journal(preparation).check_unfinished();
}

void ProcessResumer::Context::check_generation(const Preparation& preparation) const {
  const UndoDirectory journal = get_journal(preparation);
  // Another job may have written a snapshot meanwhile, or rolled back to an earlier one.
  if (!journal.has_generation(preparation.get_processes()) ||
      list_manifests(directory).front().id != preparation.request.newest_checksum) {
    throw std::runtime_error(
        fmt::format("another job has changed {} since this job started; repeat the command",
                    directory.string()));
  }
  if (has_records(preparation) && !journal.is_original(preparation.get_processes())) {
    throw std::runtime_error(fmt::format(
        "{} is a copy, and its rollback would change the files of the original job; resume from "
        "the original directory",
        directory.string()));
  }
}

void ProcessResumer::Context::check_files(const Preparation& preparation) const {
  const UndoDirectory journal = get_journal(preparation);
  const uint64_t barrier_count = preparation.get_barrier_count();
  // A mark names the cause of a difference.
  if (!journal.find_incomplete_mark(barrier_count).empty()) return;
  const std::string reason =
      find_changed_file(journal, barrier_count, preparation.get_processes(), FileScope::all);
  if (!reason.empty()) journal.mark_incomplete(barrier_count, reason);
}

ImageSet ProcessResumer::Context::read_images(const ResumePoint::GenerationId& id) const {
  const SnapshotFileName name{id.barrier_count, SnapshotFileKind::manifest, id.checksum};
  return decode_image_set(
      decode_manifest(read_manifest_text(directory, name)).processes.value().image_set);
}

std::string ProcessResumer::Context::find_local_change(const ResumePoint::GenerationId& id) const {
  const UndoDirectory journal(directory, id.lineage_id);
  std::string reason =
      find_changed_file(journal, id.barrier_count, SnapshotProcesses{}, FileScope::host_local);
  if (!reason.empty() || options.restart.common_directories.empty()) return reason;
  return find_changed_common_input(journal, id.barrier_count, read_images(id),
                                   options.restart.common_directories);
}

void ProcessResumer::Context::apply_rollback(Preparation& preparation,
                                             const std::vector<RankImage>& images) const {
  FileRollback& rollback = preparation.rollback.value();
  for (const RankImage& image : images) {
    const std::optional<WrapperState>& wrapper = image.checkpoint_streams.wrapper;
    if (wrapper && wrapper->tee) rollback.add_tee_file(*wrapper->tee);
  }
  get_journal(preparation).remove_finished_mark();
  rollback.apply_records(preparation.get_processes(), [&] { await_rollback_lease(preparation); });
  // The other disks may still be rolled back, so a later stage checks the shared files.
  if (preparation.request.stage == ProcessStage::all) check_files(preparation);
  while (rollback_lock->try_lock_shared() != DirectoryLock::Result::locked)
    await_rollback_lease(preparation);
}

void ProcessResumer::Context::plan_own_disk(Preparation& preparation) {
  lock_exclusively(preparation);
  preparation.rollback.emplace(get_journal(preparation), preparation.get_barrier_count(),
                               preparation.request.has_other_journals);
}

void ProcessResumer::Context::roll_back_own_disk(Preparation& preparation) {
  if (preparation.request.needs_rollback) {
    plan_own_disk(preparation);
    std::vector<RankImage> images = preparation.images.images;
    std::erase_if(images, [disk_id = read_disk_id(get_journal(preparation))](
                              const RankImage& image) { return image.disk_id != disk_id; });
    apply_rollback(preparation, images);
    if (const auto& paths = preparation.rollback.value().get_backup_directories(); !paths.empty()) {
      spdlog::warn("the files of {} are rolled back, and their later contents are in {}",
                   get_host_name(), join_paths(paths));
    }
  }
  preparation.unverified_reason =
      get_journal(preparation).find_incomplete_mark(preparation.get_barrier_count());
}

void ProcessResumer::Context::roll_back_files(Preparation& preparation) {
  const UndoDirectory journal = get_journal(preparation);
  const uint64_t barrier_count = preparation.get_barrier_count();
  if (preparation.rollback) {
    const FileRollback& rollback = *preparation.rollback;
    apply_rollback(preparation, preparation.images.images);
    spdlog::warn("continuing {} processes from barrier {}{}", preparation.images.images.size(),
                 barrier_count,
                 rollback.get_backup_directories().empty()
                     ? ""
                     : "; the files are rolled back to it, and their later contents are in " +
                           join_paths(rollback.get_backup_directories()));
  }
  preparation.unverified_reason = journal.find_incomplete_mark(barrier_count);
  if (!journal.is_original(preparation.get_processes()))
    preparation.unverified_reason =
        "the snapshot directory was copied, and its job may have continued";
}

// A rollback in the resumed directory would change this job's files too.
void ProcessResumer::Context::lock_shared(bool has_images) const {
  if (has_images) ownership->lock_journal(directory);
  ownership->lock_journal(options.snapshots.get_journal_directory());
}

void ProcessResumer::Context::leave_journal(const ResumePoint::GenerationId& id,
                                            const UndoDirectory& own_journal) {
  const UndoDirectory journal(directory, id.lineage_id);
  const uint64_t barrier_count = id.barrier_count;
  if (std::exchange(has_left_journal, true) || !fs::exists(journal.get_path())) return;
  if (options.snapshots.ignores_images) {
    journal.mark_incomplete(barrier_count, "a job has resumed from it with --ignore-images");
  } else if (!fs::equivalent(directory, options.snapshots.get_journal_directory())) {
    for (const RecreatedFile& file : journal.list_recreated_files())
      own_journal.add_recreated_file(barrier_count, file);
    journal.mark_incomplete(barrier_count,
                            "a job has resumed from it with another --snapshot-directory");
  }
}

ProcessResumer::ProcessResumer(const DetachedReplay::Context& context,
                               const ResumePoint& resume_point,
                               std::shared_ptr<const StoredRuntime> runtime,
                               std::shared_ptr<JournalOwnership> ownership,
                               std::function<bool()> has_lease)
    : replay_context_(context),
      resume_point_(resume_point),
      context_(new Context{context.options, resume_point.get_directory(), std::move(runtime),
                           std::move(ownership), std::move(has_lease)}),
      disk_thread_(context.io_context, "--resume " + resume_point.get_directory().string()) {}

void ProcessResumer::cancel_preparation() {
  trials_.clear();
  const std::shared_ptr<Preparation> preparation = std::exchange(preparation_, nullptr);
  if (preparation) {
    const std::scoped_lock lock(preparation->mutex);
    preparation->is_cancelled = true;
  }
  // The next epoch may have another coordinator.
  disk_thread_.post_task([context = context_] { context->rollback_lock.reset(); });
}

void ProcessResumer::run_step(std::function<void(Context&, Preparation&)> task,
                              std::function<void()> continuation) {
  disk_thread_.post_task_with_continuation([this, task = std::move(task),
                                            continuation = std::move(continuation),
                                            context = context_, preparation = preparation_] {
    std::optional<ProcessOutcome> failure;
    try {
      task(*context, *preparation);
    } catch (const DamagedSnapshot& error) {
      failure = {.damage = error.what()};
    } catch (const std::exception& error) {
      failure = {.error = error.what()};
    }
    return [this, continuation, preparation, failure] {
      if (preparation != preparation_) return;
      if (failure) return finish_preparation(*failure);
      continuation();
    };
  });
}

void ProcessResumer::prepare_processes(const ProcessRequest& request, ProcessHandler on_prepared) {
  preparation_ = std::make_shared<Preparation>();
  preparation_->request = request;
  on_prepared_ = std::move(on_prepared);
  if (request.stage != ProcessStage::all) return prepare_on_local_disks();
  run_step(
      [](Context& context, Preparation& preparation) {
        context.verify_images(preparation);
        if (!preparation.request.needs_rollback) return;
        context.lock_exclusively(preparation);
        context.check_generation(preparation);
        preparation.rollback.emplace(context.get_journal(preparation),
                                     preparation.get_barrier_count(),
                                     /*has_other_journals=*/false);
      },
      [this] {
        started_trial_count_ = preparation_->rollback ? 0 : preparation_->images.images.size();
        start_trials();
      });
}

void ProcessResumer::prepare_on_local_disks() {
  run_step(
      [](Context& context, Preparation& preparation) {
        context.check_job(preparation);
        const ProcessStage stage = preparation.request.stage;
        if (stage == ProcessStage::plan) return context.plan_own_disk(preparation);
        if (stage == ProcessStage::own_disk) context.roll_back_own_disk(preparation);
        std::string& reason = preparation.unverified_reason;
        if (stage == ProcessStage::job || !reason.empty()) return;
        const UndoDirectory journal = context.get_journal(preparation);
        const uint64_t barrier_count = preparation.get_barrier_count();
        reason = find_changed_file(
            journal, barrier_count, preparation.images,
            stage == ProcessStage::own_disk ? FileScope::host_local : FileScope::all);
        if (!reason.empty()) journal.mark_incomplete(barrier_count, reason);
      },
      [this] { finish_preparation({.unverified_reason = preparation_->unverified_reason}); });
}

void ProcessResumer::start_trials() {
  const std::vector<RankImage>& images = preparation_->images.images;
  while (trials_.size() < kMaxTrialCount && started_trial_count_ < images.size())
    start_trial(images[started_trial_count_++]);
  if (!trials_.empty()) return;
  run_step(&Context::roll_back_files,
           [this] { finish_preparation({.unverified_reason = preparation_->unverified_reason}); });
}

void ProcessResumer::start_trial(const RankImage& image) {
  const Rank rank = image.rank;
  trials_[rank] = nullptr;
  const auto files = std::make_shared<ReplayFiles>();
  // A log or the rollback may move the files that the checkpoint has open.
  const ReplaySettings settings{
      .is_detached = true,
      .is_from_snapshot = true,
      .checks_files = image.log.size_bytes == 0 && !preparation_->rollback->restores_paths()};
  const auto finish_trial = [this, rank](const ReplayOutcome& outcome) {
    trials_.erase(rank);
    if (outcome.error.empty()) return start_trials();
    finish_preparation({.error = fmt::format("rank {} cannot continue, so no file was changed: {}",
                                             to_index(rank), outcome.error)});
  };
  run_step(
      [files, checkpoint = image.checkpoint](Context& context, Preparation&) {
        *files = open_image_files(context.directory, {.checkpoint = checkpoint});
      },
      [=, this] {
        trials_[rank] =
            std::make_unique<DetachedReplay>(replay_context_, rank, settings, finish_trial);
        trials_[rank]->start_process(std::move(*files));
      });
}

void ProcessResumer::finish_preparation(ProcessOutcome outcome) {
  if (outcome.damage.empty() && outcome.error.empty()) {
    preparation_.reset();
  } else {
    cancel_preparation();
  }
  std::exchange(on_prepared_, {})(std::move(outcome));
}

void ProcessResumer::advance_time(ReplayWatchdog::Duration tick) {
  std::vector<Rank> ranks;
  ranks.reserve(trials_.size());
  for (const auto& [rank, trial] : trials_) ranks.push_back(rank);
  // The end of a trial may remove any of them.
  for (const Rank rank : ranks) {
    if (trials_.contains(rank) && trials_.at(rank)) trials_.at(rank)->advance_time(tick);
  }
}

void ProcessResumer::lock_journal(Rank rank, std::function<void()> on_locked) {
  starts_[rank] = std::make_shared<bool>();
  disk_thread_.post_task_with_continuation(
      [context = context_, has_images = has_images(), on_locked = std::move(on_locked),
       token = std::weak_ptr(starts_[rank])]() -> DiskThread::Continuation {
        try {
          context->lock_shared(has_images);
        } catch (const SupersededJob&) {
          return {};
        } catch (const std::exception& error) {
          // The rank's first undo record fails likewise, which makes every resume unverified.
          spdlog::warn("locking the undo journal: {}", error.what());
        }
        return [=] {
          if (!token.expired()) on_locked();
        };
      });
}

void ProcessResumer::record_start_in_main(const UndoDirectory& own_journal) {
  if (!context_->options.snapshots.ignores_images) return;
  disk_thread_.post_task([context = context_, id = resume_point_.get_id(), own_journal] {
    context->leave_journal(id, own_journal);
  });
}

void ProcessResumer::check_local_files(std::function<void(std::string reason)> on_change) {
  disk_thread_.post_task_with_continuation(
      [context = context_, on_change = std::move(on_change), id = resume_point_.get_id()] {
        std::optional<std::string>& reason = context->local_change;
        try {
          if (!reason) reason = context->find_local_change(id);
        } catch (const std::exception& error) {
          reason = error.what();
        }
        return reason->empty() ? DiskThread::Continuation() : std::bind_front(on_change, *reason);
      });
}

void ProcessResumer::open_image(
    Rank rank, WorkerStart start, const UndoDirectory& own_journal,
    std::function<void(const std::vector<PathUse>&)> on_path_uses,
    std::function<void(const WorkerStart&, const ReplayFiles&)> on_opened) {
  const ResumePoint::GenerationId& id = resume_point_.get_id();
  starts_[rank] = std::make_shared<bool>();
  disk_thread_.post_task_with_continuation(
      [context = context_, id, own_journal, rank, start = std::move(start),
       on_opened = std::move(on_opened), on_path_uses = std::move(on_path_uses),
       token = std::weak_ptr(starts_[rank])]() mutable {
        const auto files = std::make_shared<ReplayFiles>();
        ImageSet images;
        try {
          context->lock_shared(/*has_images=*/true);
          context->leave_journal(id, own_journal);
          images = context->read_images(id);
          for (const RankImage& image : images.images) {
            if (image.rank != rank) continue;
            *files = open_image_files(context->directory, image);
            start.replay = ReplayPlan{.shard = to_shard(rank), .commit_count = image.commit_count};
            start.checkpoint_streams = image.checkpoint_streams;
            start.snapshot_streams = image.final_streams;
            // The job's executable may load another build of the library by now.
            if (auto& wrapper = start.checkpoint_streams.wrapper)
              wrapper->is_job_executable = false;
          }
        } catch (const std::exception& error) {
          files->error = error.what();
        }
        std::vector<PathUse> path_uses;
        std::ranges::copy_if(images.path_uses, std::back_inserter(path_uses),
                             [rank](const PathUse& use) {
                               return use.kind == PathUseKind::change || use.rank == rank;
                             });
        return [=] {
          if (token.expired()) return;
          on_path_uses(path_uses);
          if (!token.expired()) on_opened(start, *files);
        };
      });
}

}  // namespace tidemark
