#pragma once

#include <map>
#include <set>

#include "protocol/types/snapshot_host.h"
#include "protocol/types/worker_messages.h"
#include "simulator/event_loop.h"
#include "simulator/model_log.h"

namespace tidemark::simulator {

// Checks that no failure loses an unverified mark, and that a job without a cause has none.
class MarkChecker {
 public:
  explicit MarkChecker(EventLoop& loop) : loop_(loop) {}

  // These two are called when the worker sends `request`, and when the node sends `reply`.
  void record_request(Rank rank, ProcessIndex process, const WorkerRequest& request);
  void record_reply(Rank rank, ProcessIndex process, const WorkerReply& reply);
  // The process's node has marked its rank.
  void record_node_mark(ProcessIndex process);
  // The rank has lost its protection, after which no node observes its effects.
  void record_missed_replay() { permits_mark_ = true; }
  // With checkpoints: the process runs the program from its beginning.
  void record_start_in_main(Rank rank, ProcessIndex process);

  // Each process counts its commits in `usage`, from the value in its WorkerStart.
  void check_committed_usage(Rank rank, const StreamUsage& usage);
  // Each start after the rank's first acknowledged effect or commit has the same `core_count`.
  void check_core_count(Rank rank, uint32_t core_count);
  void check_snapshot(const SnapshotHeader& header);
  void check_job_end(int exit_status);

 private:
  struct Process {
    // Its rank has a mark, which the reply to its next request with an effect makes durable.
    bool has_cause = false;
    bool awaits_effect = false;
    bool awaits_durable_mark = false;
    bool awaits_arrival = false;
    uint64_t barrier_count = 0;
  };
  struct RankHistory {
    // The first process that has requested an effect, and the first that was permitted one.
    std::optional<ProcessIndex> first_requester;
    std::optional<ProcessIndex> first_writer;
    uint64_t committed_usage_count = 0;
    uint32_t core_count = 0;
  };

  EventLoop& loop_;
  std::map<ProcessIndex, Process> processes_;
  std::map<Rank, RankHistory> ranks_;
  bool requires_mark_ = false;
  bool permits_mark_ = false;
  // The first barrier at which a rank arrived with a mark.
  uint64_t first_marked_barrier_ = UINT64_MAX;
};

}  // namespace tidemark::simulator
