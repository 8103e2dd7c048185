#include "node/snapshots/process_snapshots.h"

#include <fcntl.h>

namespace tidemark {
namespace {

// All incarnations have the files that the node was started from.
std::shared_ptr<const StoredRuntime> get_runtime(const SnapshotOptions& options) {
  if (options.get_journal_directory().empty()) return nullptr;
  static const auto kRuntime = std::make_shared<const StoredRuntime>();
  return kRuntime;
}

// Returns 0 for an error. A copy has another result.
uint64_t identify_directory(const std::string& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return 0;
  const InodeIdentity identity = get_inode_identity(status);
  return compute_checksum(&identity, sizeof identity, 0);
}

}  // namespace

std::optional<uint64_t> find_termination(const SharedNodeState& state) {
  if (state.stop_scope != StopScope::job || state.snapshot_generation == 0) return std::nullopt;
  return state.barrier_count + 1;
}

ProcessSnapshots::ProcessSnapshots(const DetachedReplay::Context& context,
                                   const Components& components)
    : options_(context.options),
      components_(components),
      exporter_(context.io_context, options_, components.protocol, components.replays,
                components.workers, get_runtime(options_.snapshots), components.journal_ownership),
      resumer_(context, components.resume_point, get_runtime(options_.snapshots),
               components.journal_ownership, [&state = components.node_state] {
                 return BootClock::now() < state.lease_deadline.load();
               }) {
  components.node_state.snapshot_directory_id =
      identify_directory(options_.snapshots.get_journal_directory());
}

void ProcessSnapshots::handle_configuration(const Configuration& configuration) {
  components_.journal_ownership->set_job_id(configuration.job_id);
  components_.node_state.job_id = configuration.job_id;
  components_.node_state.cut_barrier_count = 0;
  exporter_.abandon_snapshot();
  resumer_.handle_configuration(configuration);
  // The job may have a snapshot from before this node's first epoch.
  if (!std::exchange(has_configuration_, true) &&
      (configuration.epoch != Epoch{1} || !options_.snapshots.resume_directory.empty())) {
    ++components_.node_state.snapshot_generation;
  }
}

void ProcessSnapshots::begin_snapshot(uint64_t barrier_count) {
  has_begun_snapshot_ = true;
  ++components_.node_state.snapshot_generation;
  components_.node_state.cut_barrier_count = barrier_count;
  exporter_.begin_snapshot(barrier_count, components_.snapshots.get_journal());
}

// Another program fails in tdm_init_worker(), and the snapshot's processes can still continue.
void ProcessSnapshots::handle_initialization(const InitializeRequest& request) {
  if (!request.needs_snapshot_image)
    resumer_.record_start_in_main(components_.snapshots.get_journal());
}

void ProcessSnapshots::remove_worker(Rank rank) {
  exporter_.remove_worker(rank);
  resumer_.cancel_start(rank);
  fetches_.erase(rank);
}

bool ProcessSnapshots::starts_from_image(Rank rank) const {
  const RestartState& restart =
      components_.protocol.get_replica(to_shard(rank)).get_restart_state();
  return resumer_.has_images() && !restart.selected && !restart.has_effects;
}

bool ProcessSnapshots::try_open_image(
    Rank rank, const WorkerStart& start,
    std::function<void(const WorkerStart&, const ReplayFiles&)> on_opened) {
  if (start.replay || !resumer_.has_images()) return false;
  const auto open_image = [=, this,
                           token = std::weak_ptr(fetches_[rank] = std::make_shared<bool>())] {
    if (token.expired()) return;
    NodeProtocol* const protocol = &components_.protocol;
    resumer_.check_local_files(
        std::bind_front(&NodeProtocol::report_unverified_result, protocol, rank));
    resumer_.open_image(rank, start, components_.snapshots.get_journal(),
                        std::bind_front(&NodeProtocol::report_path_uses, protocol), on_opened);
  };
  const ResumePoint::GenerationId& id = components_.resume_point.get_id();
  components_.snapshots.get_image_fetcher().fetch_image(
      {id.barrier_count, SnapshotFileKind::manifest, id.checksum}, rank, open_image);
  return true;
}

// A node that runs another worker has the lock already if the job has a snapshot with images.
void ProcessSnapshots::prepare_restart(Rank rank, std::function<void()> on_ready) {
  const RestartState& restart =
      components_.protocol.get_replica(to_shard(rank)).get_restart_state();
  if (!restart.needs_snapshot_image || options_.snapshots.get_journal_directory().empty() ||
      !components_.workers.get_process_ids().empty()) {
    return on_ready();
  }
  resumer_.lock_journal(rank, [this, on_ready = std::move(on_ready)](bool may_have_snapshot) {
    // This withdraws the assumption of handle_configuration(), unless a worker has seen that.
    if (!may_have_snapshot && !has_begun_snapshot_ && components_.workers.get_process_ids().empty())
      components_.node_state.snapshot_generation = 0;
    on_ready();
  });
}

}  // namespace tidemark
