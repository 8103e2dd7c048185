#pragma once

#include <asio/steady_timer.hpp>

#include "snapshot/disk_thread.h"
#include "snapshot/job_lineage.h"
#include "snapshot/peer_calls.h"

namespace tidemark {

// For an undo journal on the host's own disk. A rank that is about to change a file, or to
// have an effect without a record, waits until all members have a mark of that. A resume without
// this disk then knows whether it lacks records. See common/undo_record.h.
class MarkReplicator {
 public:
  // `find_termination` returns the job's last barrier once the job sends SIGTERM to its ranks.
  MarkReplicator(asio::io_context& io_context, PeerCalls& calls, NodeId self,
                 const JobLineage& lineage,
                 std::function<std::optional<uint64_t>()> find_termination);
  ~MarkReplicator();

  // Follows PeerCalls::handle_configuration().
  void handle_configuration() { schedule_poll(); }
  void handle_request(const MarkRequest& mark, PeerCalls::ReplyHandler send_reply);

 private:
  void record_termination();
  void schedule_poll();
  void read_requests();
  void send_mark(const MarkRequest& mark, const std::vector<std::filesystem::path>& request_paths);

  PeerCalls& calls_;
  const NodeId self_;
  const JobLineage& lineage_;
  const std::function<std::optional<uint64_t>()> find_termination_;
  // Its handler has a weak reference.
  const std::shared_ptr<asio::steady_timer> timer_;
  // Writing a snapshot does not delay it.
  DiskThread disk_thread_;
};

}  // namespace tidemark
