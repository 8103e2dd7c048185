#include "snapshot/epoch_recorder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "common/files.h"
#include "snapshot/undo_directory.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// `path` is that of the previous record, or empty. It becomes that of `record`.
void replace_record(const UndoDirectory& journal, const EpochRecord& record, fs::path& path) try {
  const fs::path old_path = std::exchange(
      path, journal.get_path() / journal.add_entry(record.last_barrier_count, kEpochExtension,
                                                   encode_value(record)));
  std::error_code ignored_error;
  fs::remove(old_path, ignored_error);
} catch (const std::exception& error) {
  spdlog::error("{}: {}", journal.get_path().string(), error.what());
  // The outdated record becomes a mark, which needs no block of a full disk.
  const fs::path old_path = std::exchange(path, {});
  const fs::path mark_path = fs::path(old_path).replace_extension(kIncompleteExtension);
  if (::rename(old_path.c_str(), mark_path.c_str()) == 0) sync_directory(journal.get_path());
}

}  // namespace

EpochRecorder::EpochRecorder(asio::io_context& io_context, const JobLineage& lineage,
                             Settings settings)
    : io_context_(io_context),
      lineage_(lineage),
      settings_(std::move(settings)),
      disk_thread_(io_context, "--snapshot-directory " + settings_.snapshot_directory.string()) {}

void EpochRecorder::record_epoch(const Configuration& configuration, Continuation on_recorded) {
  record_.job_id = configuration.job_id;
  record_.member = *std::ranges::find(configuration.members, settings_.self, &Member::node);
  record_.epoch = configuration.epoch;
  record_.replica_sets = list_replica_sets(configuration, settings_.self);
  is_recording_ ? write_record(std::move(on_recorded)) : on_recorded();
}

void EpochRecorder::add_barriers(uint64_t first_barrier_count, uint64_t last_barrier_count,
                                 Continuation on_recorded) {
  is_recording_ = true;
  record_.first_barrier_count = std::min(record_.first_barrier_count, first_barrier_count);
  record_.last_barrier_count = std::max(record_.last_barrier_count, last_barrier_count);
  write_record(std::move(on_recorded));
}

void EpochRecorder::record_stop() {
  record_.replica_sets = {{record_.member}};
  if (is_recording_) write_record([] {});
}

void EpochRecorder::write_record(Continuation on_recorded) {
  const auto timer = std::make_shared<asio::steady_timer>(io_context_, settings_.timeout);
  timer->async_wait([this, timer](std::error_code error) {
    if (error) return;
    settings_.on_timeout(
        fmt::format("node {} could not write to {} within {} s (--unavailable-timeout)",
                    to_index(settings_.self), settings_.snapshot_directory.string(),
                    std::chrono::duration<double>(settings_.timeout).count()));
  });
  disk_thread_.post_task([journal = lineage_.get_journal(), record = record_, path = path_] {
    replace_record(journal, record, *path);
  });
  disk_thread_.post_task_with_continuation(
      [weak_timer = std::weak_ptr(timer), on_recorded = std::move(on_recorded)] {
        return [weak_timer, on_recorded] {
          if (const auto pending_timer = weak_timer.lock()) pending_timer->cancel();
          on_recorded();
        };
      });
}

}  // namespace tidemark
