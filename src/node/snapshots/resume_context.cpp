#include "node/snapshots/resume_context.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "common/files.h"
#include "node/snapshots/image_exporter.h"
#include "node/workers/worker_environment.h"
#include "snapshot/directory.h"
#include "snapshot/local_journal.h"
#include "snapshot/staging_directory.h"
#include "snapshot/used_files.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kLockPollInterval{50};
constexpr const char* kDataRemedy =
    "a program with TDM_RESTARTABLE or TDM_RESUMABLE can use the snapshot's memory alone with "
    "--ignore-images";
// Only the ranks that write to the journal of its mark find that directory absent.
constexpr const char* kKeptDirectoryReason =
    "another program's files keep a directory in place that the job has created since";

}  // namespace

ReplayFiles open_image_files(const fs::path& directory, const RankImage& image) {
  return {open_image_file(directory, image.checkpoint), open_image_file(directory, image.log),
          image.checkpoint.size_bytes, image.log.size_bytes};
}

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
  ResumePoint(options.snapshots, options.base_address)
      .check_base_address(preparation.request.manifest.base_address);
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
  for (const ImageFileDescription& file : preparation.images.list_files())
    open_image_file(directory, file);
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

bool ProcessResumer::Context::would_change_files(const Preparation& preparation) const {
  const auto has_longer_tee_file = [](const RankImage& image) {
    const std::optional<WrapperState>& wrapper = image.checkpoint_streams.wrapper;
    return wrapper && wrapper->tee && has_tee_file_grown(*wrapper->tee);
  };
  return !get_journal(preparation)
              .list_entries(".record", preparation.get_barrier_count())
              .empty() ||
         std::ranges::any_of(preparation.images.images, has_longer_tee_file);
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
  if (would_change_files(preparation)) get_journal(preparation).check_unfinished();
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
  if (would_change_files(preparation) && !journal.is_original(preparation.get_processes())) {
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
  if (!reason.empty()) journal.mark_changed_file(barrier_count, reason);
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
    if (const std::string paths = preparation.rollback.value().describe_backup(); !paths.empty()) {
      spdlog::warn("the files of {} are rolled back, and their later contents are in {}",
                   get_host_name(), paths);
    }
  }
  preparation.unverified_reason =
      get_journal(preparation).find_unverified_mark(preparation.get_barrier_count());
  if (get_journal(preparation).has_kept_marks())
    preparation.unverified_reason = kKeptDirectoryReason;
}

void ProcessResumer::Context::roll_back_files(Preparation& preparation) {
  const UndoDirectory journal = get_journal(preparation);
  const uint64_t barrier_count = preparation.get_barrier_count();
  if (preparation.rollback) {
    const FileRollback& rollback = *preparation.rollback;
    apply_rollback(preparation, preparation.images.images);
    spdlog::warn("continuing {} processes from barrier {}{}", preparation.images.images.size(),
                 barrier_count,
                 rollback.describe_backup().empty()
                     ? ""
                     : "; the files are rolled back to it, and their later contents are in " +
                           rollback.describe_backup());
  }
  preparation.unverified_reason = journal.find_unverified_mark(barrier_count);
  if (std::error_code error;
      journal.has_kept_marks() &&
      !fs::equivalent(directory, options.snapshots.get_journal_directory(), error)) {
    preparation.unverified_reason = kKeptDirectoryReason;
  }
  if (!journal.is_original(preparation.get_processes()))
    preparation.unverified_reason =
        "the snapshot directory was copied, and its job may have continued";
}

// A rollback in the resumed directory would change this job's files too.
void ProcessResumer::Context::lock_shared(bool has_images) const {
  if (has_images) ownership->lock_journal(directory);
  ownership->lock_journal(options.snapshots.get_journal_directory());
}

// A snapshot of an earlier epoch has written its images before any rank starts in this one.
bool ProcessResumer::Context::may_have_snapshot() const {
  const fs::path path = options.snapshots.directory;
  if (!options.snapshots.resume_directory.empty() ||
      (has_other_hosts(options) && is_host_local_path(path))) {
    return true;
  }
  revalidate_directory(path);
  return !list_files(path).empty();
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

}  // namespace tidemark
