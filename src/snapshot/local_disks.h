#pragma once

#include "snapshot/epoch_recorder.h"
#include "snapshot/image_fetcher.h"
#include "snapshot/mark_replicator.h"
#include "snapshot/process_request.h"
#include "snapshot/snapshot_options.h"

namespace tidemark {

// One node's part in snapshots whose images and undo journals are on the hosts' own disks. See
// docs/design/process-snapshots.md.
class LocalDisks {
 public:
  struct Settings {
    SnapshotOptions options;
    NodeId self{};
    ProcessPreparer prepare_processes;
    // See MarkReplicator.
    std::function<std::optional<uint64_t>()> find_termination;
    // See EpochRecorder.
    std::chrono::milliseconds write_timeout{};
    std::function<void(const std::string& reason)> on_write_timeout;
  };

  LocalDisks(asio::io_context& io_context, PeerCalls& calls, DiskThread& disk_thread,
             JobLineage& lineage, Settings settings);

  ImageFetcher& get_fetcher() { return fetcher_; }
  EpochRecorder& get_epoch_recorder() { return epoch_recorder_; }
  // Precedes the publication of a manifest whose parts are on several disks.
  void prepare_publication(const PublishRequest& request, std::function<void()> on_prepared);
  // Follows PeerCalls::handle_configuration().
  void handle_configuration();
  // Returns false for a request of another part of the service.
  bool try_handle_request(Epoch epoch, const PeerRequest& request,
                          const PeerCalls::ReplyHandler& send_reply);

 private:
  void answer_query(const DiskQuery& query, const PeerCalls::ReplyHandler& send_reply);
  void roll_back_disk(const RollbackRequest& request, const PeerCalls::ReplyHandler& send_reply);
  // With a shared directory too, only its own host can find the files of a rank.
  void run_trials(const TrialRequest& request, const PeerCalls::ReplyHandler& send_reply) const;
  // Runs `task` once this node is in `epoch`, or never if it is in a later one.
  void run_in_epoch(Epoch epoch, std::function<void()> task);
  // `task` gets the resumed journal of `lineage_id`. Its exception ends the job.
  void answer_on_disk_thread(uint64_t lineage_id,
                             std::function<PeerReply(const UndoDirectory&)> task,
                             const PeerCalls::ReplyHandler& send_reply);

  PeerCalls& calls_;
  DiskThread& disk_thread_;
  JobLineage& lineage_;
  const Settings settings_;
  MarkReplicator replicator_;
  ImageFetcher fetcher_;
  EpochRecorder epoch_recorder_;
  // The requests of an epoch that this node has not entered yet.
  std::vector<std::function<void()>> early_requests_;
};

}  // namespace tidemark
