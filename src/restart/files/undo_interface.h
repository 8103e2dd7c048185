// The functions of the undo journal that the worker calls. The rules of call_log.h apply.
#pragma once

#include <atomic>
#include <string>

namespace tidemark {

struct UndoJournalOptions {
  // See common/undo_record.h.
  std::string directory;
  // A path of that journal which follows a move; see SharedNodeState.
  std::string held_directory;
  uint32_t rank = 0;
  // These two are the node's; see SharedNodeState.
  const std::atomic<uint64_t>* barrier_count = nullptr;
  const std::atomic<uint64_t>* generation = nullptr;
  // A signal ends the node, so no barrier may be released any more.
  bool (*is_node_stopping)() = nullptr;
  // That holds for all nodes; see kAnyDiskId.
  bool (*is_job_ending)() = nullptr;
  // Waits until no other job can roll the files back, and keeps it so. Async-signal-safe.
  void (*apply_lease)() = nullptr;
  // Makes the rank's SnapshotCut if one is due. Unless `is_urgent`, it may await a checkpoint.
  void (*cut_snapshot)(bool is_urgent) = nullptr;
  // Whether the rank is inside that barrier, and cannot have made a cut there. Async-signal-safe.
  bool (*precedes_cut)(uint64_t barrier_count) = nullptr;
};

// Starts the journal. A restored process calls it again, before its threads run.
void configure_undo_journal(const UndoJournalOptions& options);
// Precedes the commit of each arrival at a barrier, also in a replay.
void record_barrier_arrival();
// Returns SnapshotCut::used_paths.
std::string format_used_paths();
// An earlier job has read a part of the standard input, so a live read fails the replay.
void mark_consumed_input();

}  // namespace tidemark
