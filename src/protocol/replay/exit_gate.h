#pragma once

#include <set>

#include "protocol/replay/messages.h"
#include "protocol/replication/replicated_log.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Decides when a finalized rank with unsent pages may exit, for one epoch and only with
// ReplicationMode::automatic.
//
// Other ranks may read its pages after the final barrier, and a rank that has exited does not
// replay. Its worker therefore waits at the end of its exit handlers while the pages are sent. Once
// every rank of the job has *finished*, that is, reached that point or ended, nobody reads any
// more, and the workers exit without the remaining pages. No ExitEntry precedes the last page, so a
// failure before the end of the job restarts such a rank, which returns them.
class ExitGate {
 public:
  // `on_change` runs after the event in which a finished rank's pages have all been acknowledged,
  // or in which the whole job has finished.
  ExitGate(const Endpoint<ReplayMessage>& node, ReplicatedLog& log,
           std::function<void(Rank)> on_change)
      : node_(node), log_(log), on_change_(std::move(on_change)) {}

  // Precedes the requests of the epoch.
  void start_epoch();
  // Starts to send the rank's unsent pages. Further calls do nothing.
  void add_finished_rank(Rank rank);
  // These two require a finished rank.
  bool is_sending_pages(Rank rank) const { return sending_ranks_.contains(rank); }
  bool can_exit(Rank rank) const { return has_job_finished_ || !is_sending_pages(rank); }

  void handle_message(NodeId source, const SubtreeFinished& report);
  void handle_message(NodeId source, const JobFinished& result);

 private:
  bool is_enabled() const { return node_.options.replication == ReplicationMode::automatic; }
  void send_next_pages(Rank rank);
  void report_if_finished();

  const Endpoint<ReplayMessage>& node_;
  ReplicatedLog& log_;
  const std::function<void(Rank)> on_change_;
  std::set<Rank> finished_ranks_;
  std::set<Rank> sending_ranks_;
  size_t finished_child_count_ = 0;
  bool has_job_finished_ = false;
};

}  // namespace tidemark
