#pragma once

#include "node/replay/replay_service.h"
#include "node/snapshots/journal_ownership.h"
#include "node/snapshots/stored_runtime.h"
#include "snapshot/process_images.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

// Adds the process images of this node's ranks to its part of a snapshot.
//
// Each rank makes one SnapshotCut, for which the release of the barrier interrupts its wait. A
// checkpoint that the rank takes there needs neither its shared pages nor a log. Otherwise its
// image is its selected checkpoint, with the input log up to the cut.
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
  // The rank has printed `streams`. It gets its reply once it may leave the barrier.
  void handle_cut(Rank rank, const SnapshotCut& cut, const StreamOffsets& streams);
  // Follows each reply of the protocol to a worker.
  void record_reply(Rank rank, const WorkerReply& reply);
  // The rank has ended, so it makes no cut. After a failure, the end of the epoch follows instead.
  void handle_exit(Rank rank);
  void remove_worker(Rank rank) { held_ranks_.erase(rank); }

 private:
  struct Source {
    RankImage image;
    // Null until they are open.
    std::shared_ptr<ReplayFiles> files;
    std::string used_paths;
  };
  struct Export {
    Source source;
    // The rank's last checkpoint since the release.
    std::optional<Source> candidate;
    bool has_cut = false;
    // The node has sent the barrier's grant.
    bool has_grant = false;
    bool is_writing = false;
  };
  struct Snapshot {
    uint64_t barrier_count = 0;
    UndoDirectory journal;
    // The first blocks of the regions at the release.
    std::set<BlockId> old_regions;
    std::map<Rank, Export> exports;
    ImageSet images;
    std::set<PathUse> path_uses;
    // See ImageSet for these two.
    std::map<BlockId, Region> new_regions;
    std::optional<UnverifiedResult> unverified_result;
    std::optional<std::string> part_description;
    // Why a file could not be written.
    std::string error;
    bool has_local_states = false;
  };

  void add_rank(const RankStatus& status);
  Export* find_uncut_export(Rank rank);
  // Returns why the rank has no selected checkpoint and log that can be its image, or "".
  std::string find_log_obstacle(Rank rank) const;
  void open_log_files(Rank rank, RankImage& image);
  void omit_image(Export& entry, std::string reason);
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
  // These wait at their cuts. Their barrier's grant ends that, also in a later epoch.
  std::set<Rank> held_ranks_;
  DiskThread disk_thread_;
  bool has_warned_of_lost_output_ = false;
};

// The options of a job on which its images depend, apart from its command and its worker count.
std::string describe_image_options(const NodeOptions& options);

}  // namespace tidemark
