#pragma once

#include <functional>
#include <memory>

#include "protocol/engine/node_host.h"
#include "protocol/replication/shard_replica.h"
#include "protocol/types/rank_status.h"
#include "protocol/types/snapshot_host.h"

namespace tidemark {

// The protocol of one incarnation of one node: a single-threaded state machine without I/O or
// clocks. Events go in through the handle_ functions, and actions come out through NodeHost.
// A node that is evicted destroys this object and its PageStore.
class NodeProtocol {
 public:
  NodeProtocol(NodeId self, const ProtocolOptions& options, NodeHost& host, PageStore& store,
               SnapshotHost* snapshot_host = nullptr, ReplayHost* replay_host = nullptr);
  ~NodeProtocol();

  // Enters an epoch. Epochs increase and may have gaps. This incarnation is a member, and the job
  // has not ended.
  void handle_configuration(std::shared_ptr<const Configuration> configuration);
  // Accepts messages of any epoch, also before the first configuration.
  void handle_message(NodeId source, Envelope envelope);
  void handle_request(Rank rank, WorkerRequest request);
  // The worker exited with status 0. The host itself ends the job for any other status.
  void handle_worker_exit(Rank rank);
  // The worker was killed. Returns the incarnation that a new configuration must exceed.
  uint32_t handle_worker_failure(Rank rank);
  // The worker's replay has failed, and the host has killed it. The protocol discards the rank's
  // checkpoint, and then calls JobHost::report_worker_failure().
  void handle_replay_failure(Rank rank, std::string reason);
  // See WorkerStart::missing_pages.
  void handle_replayed_pages(Rank rank, std::vector<PageImage> pages);
  // Marks the result of `rank`, which need not be local. The backups of a local rank have the mark
  // before its next commit, output or exit takes effect. JobHost::start_worker() may call it.
  void report_unverified_result(Rank rank, std::string reason);
  // The backups of each local rank have its own uses and all changes before its next commit, output
  // or exit takes effect. A conflict among the uses on all nodes makes the job unverified.
  void report_path_uses(const std::vector<PathUse>& uses);
  // See ReplayHost.
  void handle_storage_error(ShardId shard);
  // Asks a local worker for a checkpoint, unless its last one is still on its way to the backups.
  void request_checkpoint(Rank rank);
  // Asks for a snapshot at the next barrier that allows one. Requires a SnapshotHost on every node.
  void request_snapshot();
  // Answers SnapshotHost::write_part() of the current epoch.
  void handle_snapshot_part(std::string description);
  // Answers SnapshotHost::load_initial_pages() of the current epoch, and the calls of ReplayHost.
  void run_continuation(const std::function<void()>& continuation);
  // The next flush_messages() evicts the cached pages beyond `page_count`.
  void set_cache_limit(size_t page_count);
  // Whether the node has the memory to send all pages of its ranks at once.
  void set_resend_capacity(bool has_capacity);
  // Frees the buffers of superseded diffs that a few live ones keep allocated. Call periodically.
  void free_superseded_diffs();
  // Sends what the preceding events have batched. Called after one or more events.
  void flush_messages();

  // Whether recovery of the current epoch has completed on this node.
  bool is_running() const;
  // While this holds, the host reads no requests of the worker after an InputLogRequest (I6).
  bool has_input_backlog(Rank rank) const;
  // Whether a failure would lose the rank of a local worker, for lack of a checkpoint.
  bool has_unprotected_rank() const;
  uint64_t get_barrier_count() const;
  std::vector<RankStatus> get_rank_statuses() const;
  // Requires a replica of `shard` on this node.
  const ShardReplica& get_replica(ShardId shard) const;
  // Has at least the regions that local workers have mapped.
  const HomeMap& get_home_map() const;
  size_t get_cached_page_count() const;
  ProtocolStatistics get_statistics() const;
  // The same without the current sizes, in constant time.
  const ProtocolStatistics& get_event_counts() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace tidemark
