#pragma once

#include "channel/node_memory.h"
#include "node/snapshots/image_exporter.h"
#include "node/snapshots/process_resumer.h"
#include "snapshot/snapshot_service.h"

namespace tidemark {

// See MarkReplicator.
std::optional<uint64_t> find_termination(const SharedNodeState& state);

// Connects the images and the undo journal of snapshots to one incarnation of a node. See
// docs/design/process-snapshots.md.
class ProcessSnapshots {
 public:
  struct Components {
    NodeProtocol& protocol;
    ReplayService& replays;
    WorkerSupervisor& workers;
    const ResumePoint& resume_point;
    SharedNodeState& node_state;
    std::shared_ptr<JournalOwnership> journal_ownership;
    SnapshotService& snapshots;
  };

  ProcessSnapshots(const DetachedReplay::Context& context, const Components& components);

  ImageExporter& get_exporter() { return exporter_; }
  ProcessResumer& get_resumer() { return resumer_; }

  void handle_configuration(const Configuration& configuration);
  // See SnapshotHost::begin_snapshot().
  void begin_snapshot(uint64_t barrier_count);
  void handle_initialization(const InitializeRequest& request);
  void remove_worker(Rank rank);

  // Whether the rank has only its image, because it has had no effect in this job.
  bool starts_from_image(Rank rank) const;
  // Precedes each start of a worker. Returns whether an image replaces its start in main.
  bool try_open_image(Rank rank, const WorkerStart& start,
                      std::function<void(const WorkerStart&, const ReplayFiles&)> on_opened);
  // Precedes the start of a worker from a checkpoint of this job, which `on_ready` makes.
  void prepare_restart(Rank rank, std::function<void()> on_ready);

 private:
  const NodeOptions& options_;
  const Components components_;
  ImageExporter exporter_;
  ProcessResumer resumer_;
  bool has_configuration_ = false;
  bool has_begun_snapshot_ = false;
  // The continuations of the fetches of images have weak references to these.
  std::map<Rank, std::shared_ptr<bool>> fetches_;
};

}  // namespace tidemark
