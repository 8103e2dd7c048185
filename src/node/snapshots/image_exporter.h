#pragma once

#include "node/replay/replay_service.h"
#include "node/snapshots/journal_ownership.h"
#include "node/snapshots/stored_runtime.h"
#include "snapshot/process_images.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

// Adds the process images of this node's ranks to its part of a snapshot.
//
// The release of the barrier interrupts each rank's wait. A checkpoint that the rank takes there
// needs neither its shared pages nor a log. Otherwise its image is its selected checkpoint, with
// the input log up to the release.
class ImageExporter {
 public:
  ImageExporter(asio::io_context& io_context, const NodeOptions& options, NodeProtocol& protocol,
                ReplayService& replays, WorkerSupervisor& workers,
                std::shared_ptr<const StoredRuntime> runtime,
                std::shared_ptr<JournalOwnership> ownership)
      : options_(options),
        protocol_(protocol),
        replays_(replays),
        workers_(workers),
        runtime_(std::move(runtime)),
        ownership_(std::move(ownership)),
        disk_thread_(io_context, "--snapshot-directory " + options.snapshots.directory) {}

  // See SnapshotHost::begin_images().
  void begin_snapshot(uint64_t barrier_count, const UndoDirectory& journal);
  // Passes the description to the protocol, with the images once they are durable.
  void handle_part_written(std::string description);
  void abandon_snapshot() { snapshot_.reset(); }

  void offer_checkpoint(Rank rank, const CheckpointRequest& request, const FileDescriptor& file);
  // The rank has printed `streams`, and continues only after the barrier.
  void handle_interruption_end(Rank rank, const InterruptionEnded& report,
                               const StreamOffsets& streams);
  // The rank's worker will not answer.
  void remove_worker(Rank rank);

 private:
  struct Source {
    RankImage image;
    // Null until they are open.
    std::shared_ptr<ReplayFiles> files;
  };
  struct Export {
    Source source;
    // The rank's last checkpoint since the release.
    std::optional<Source> candidate;
    bool has_answer = false;
    bool is_writing = false;
  };
  struct Snapshot {
    uint64_t barrier_count = 0;
    UndoDirectory journal;
    std::map<Rank, Export> exports;
    ImageSet images;
    std::set<PathUse> path_uses;
    std::optional<std::string> part_description;
    // Why a file could not be written.
    std::string error;
    bool has_local_states = false;
  };

  void add_rank(const RankStatus& status);
  Export* find_unanswered_export(Rank rank);
  void advance_exports();
  void write_image(Rank rank, const Source& source);
  // The coordinator describes only the files that it sees itself.
  void write_local_states();
  void report_part();

  const NodeOptions& options_;
  NodeProtocol& protocol_;
  ReplayService& replays_;
  WorkerSupervisor& workers_;
  const std::shared_ptr<const StoredRuntime> runtime_;
  const std::shared_ptr<JournalOwnership> ownership_;
  // Callbacks have weak references to it.
  std::shared_ptr<Snapshot> snapshot_;
  DiskThread disk_thread_;
};

// The options of a job on which its images depend, apart from its command and its worker count.
std::string describe_image_options(const NodeOptions& options);

}  // namespace tidemark
