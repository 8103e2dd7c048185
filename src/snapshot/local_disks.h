#pragma once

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
  };

  LocalDisks(asio::io_context& io_context, PeerCalls& calls, DiskThread& disk_thread,
             Settings settings);

  ImageFetcher& get_fetcher() { return fetcher_; }
  // Follows PeerCalls::handle_configuration().
  void handle_configuration();
  // Returns false for a request of another part of the service.
  bool try_handle_request(Epoch epoch, const PeerRequest& request,
                          const PeerCalls::ReplyHandler& send_reply);

 private:
  void roll_back_disk(Epoch epoch, const RollbackRequest& request,
                      const PeerCalls::ReplyHandler& send_reply);
  // An exception of `task` ends the job.
  void answer_on_disk_thread(std::function<PeerReply(const std::filesystem::path&)> task,
                             const PeerCalls::ReplyHandler& send_reply);

  PeerCalls& calls_;
  DiskThread& disk_thread_;
  const Settings settings_;
  MarkReplicator replicator_;
  ImageFetcher fetcher_;
  // A request of an epoch that this node has not entered yet.
  std::function<void()> early_rollback_;
};

}  // namespace tidemark
