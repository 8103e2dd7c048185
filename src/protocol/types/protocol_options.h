#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/types/restart_options.h"

namespace tidemark {

// Bounds (I6) and tuning. Only those that follow from a node's memory and cores differ between
// nodes. Every value of at least 1 is safe, so the simulator uses small ones to reach rare
// branches.
struct ProtocolOptions {
  // Memory of one node with its workers.
  uint64_t memory_limit_bytes = uint64_t{1} << 34;
  // The share of each worker that starts on this node, or 0 if no start depends on it.
  uint32_t worker_core_count = 0;
  // NodeProtocol::set_cache_limit() changes this one while the job runs.
  size_t max_cached_page_count = 32768;
  size_t max_diff_log_bytes = size_t{128} << 20;
  size_t max_notice_count = 32768;
  // Blocks for which one seal gets exact notices. With more, its notices cover ranges of blocks.
  size_t max_exact_notice_count = 256;
  // Unused lock tokens that a node keeps.
  size_t max_idle_lock_count = 1024;
  // A rank's acquires that its backups have not confirmed, and a node's signals that one manager of
  // conditions has not.
  size_t max_unconfirmed_request_count = 1024;
  // See RestartOptions::has_unconfirmed_acquires.
  bool has_unconfirmed_acquires = false;
  // See RestartOptions::has_early_release.
  bool has_early_release = kHasEarlyReleaseByDefault;
  // Bytes of one LogSuffix, beyond which its release waits for the backups. So it does if the
  // node's pending suffixes would exceed both the second size and the count.
  size_t max_suffix_size = size_t{32} << 10;
  size_t max_pending_suffix_size = size_t{16} << 10;
  size_t max_large_suffix_count = 4;
  // Handovers within a node while another node waits for the lock.
  unsigned max_local_handover_count = 4;
  // Children of a node in the tree of barriers and recovery. Each level costs a round trip.
  unsigned tree_fanout = 32;
  // In a job of at most this many nodes, all others are children of the root instead.
  unsigned max_flat_tree_size = 72;
  // Blocks in flight in a shard copy or a home migration.
  unsigned copy_window_block_count = 32;
  // Barriers between decisions to move homes.
  unsigned migration_period = 4;
  // A record of this many bytes counts as a large write, for which its page moves sooner.
  size_t large_write_size = 256;
  // With this many first large writes at one node's homes, a barrier moves their pages at once.
  size_t min_first_write_count = 64;
  // A region with this many pages per rank waits for a FirstTouchSurvey, whose parts may be this
  // many times as large or small as equal ones.
  uint64_t min_surveyed_part_page_count = 1024;
  unsigned max_part_imbalance = 4;
  // Once the regions have reached this offset, barriers reclaim freed addresses for later ones.
  uint64_t min_reclaiming_offset = uint64_t{256} << 30;
  // See WorkerSettings. Without it, the regions of a snapshot lose their row sizes.
  bool has_page_orders = false;
  // A changing page that this many nodes cache becomes a combined page (see CombinedPages).
  unsigned min_combining_node_count = 6;
  size_t max_combined_page_count = 32;
  // Barriers without a write after which a page is no longer combined.
  unsigned combined_idle_barrier_count = 16;
  // Stale blocks that an acquire refreshes. With more, it invalidates them until the next barrier.
  // The same limit applies to the pages of any grant that are not urgent (see WorkerCopies).
  size_t max_refreshed_block_count = 16;
  // Bytes of the diffs of one page between two barriers, beyond which its home pushes the whole
  // page instead (see DiffLog).
  size_t max_logged_page_size = 6144;
  // Pages that a home sends early between two barriers (see Copysets).
  size_t max_early_page_count = 4096;
  // A message with a larger payload is bulk data.
  size_t max_control_payload_size = 16384;
  // Bytes of diffs for other homes that a rank puts in its own log between two synchronizations.
  // The homes prepare the rest, which costs a round trip and saves a transfer (see Committer).
  size_t max_outbox_size = size_t{256} << 10;
  // Bytes of a rank's commits that their homes have not replicated, beyond which its next commit
  // waits (see UncollectedIntervals).
  size_t max_uncollected_size = size_t{4} << 20;
  // Restarts of a rank without a commit between them.
  unsigned max_restart_count = 8;
  // See RaceDetector. Requires max_combined_page_count = 0 and max_idle_lock_count = SIZE_MAX.
  // Off by default because it pins no pages and keeps diffs; turn it on to debug a program.
  bool is_checking_races = false;
  ReplicationMode replication = ReplicationMode::diffs;
  // The commits after each checkpoint that the backups replay; see ReplayReplication.
  unsigned audit_commit_count = 4;
  // With ReplicationMode::automatic, the unsent pages per barrier that outweigh the fixed costs of
  // omitting diffs, and the barriers before the first decision; see OmissionPolicy.
  unsigned min_unsent_page_count = 64;
  unsigned min_trial_barrier_count = 16;
  // NodeProtocol::set_resend_capacity() changes this one while the job runs.
  bool has_resend_capacity = true;
  // The barriers for which a page must be unshared before it becomes exclusive, or 0 for never. Any
  // other value must be at least 2; see RestartOptions::has_exclusive_pages.
  unsigned exclusive_page_period = 0;
  // Ticks of the ReplayHost, after which a worker that has not returned recalled pages is replaced.
  unsigned recall_timeout_tick_count = 1200;
  // Bytes of a checkpoint in one message, and the messages that a node has in flight.
  size_t checkpoint_part_size = size_t{256} << 10;
  unsigned checkpoint_window_part_count = 2;
  // The same for an unprotected rank, and while the next epoch waits for copies or moves. Behind a
  // queue of diffs, the smaller window gets only a few percent of the link.
  unsigned urgent_checkpoint_window_part_count = 64;
  // The size of a rank's input log at which a checkpoint is due.
  uint64_t max_input_log_bytes = uint64_t{1} << 30;
  // The inputs of a rank that its backups have not acknowledged, beyond which its worker waits.
  uint64_t max_unacknowledged_input_bytes = uint64_t{64} << 20;

  // The payload at which a message that collects many diffs or pages is full.
  size_t get_batch_size() const { return 8 * max_control_payload_size; }
  size_t get_tree_fanout(size_t node_count) const {
    return node_count <= max_flat_tree_size ? node_count : tree_fanout;
  }
};

}  // namespace tidemark
