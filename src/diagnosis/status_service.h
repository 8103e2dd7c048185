#pragma once

#include <deque>

#include "diagnosis/job_status.h"
#include "diagnosis/profiler.h"
#include "diagnosis/request_files.h"

namespace tidemark {

// Answers `tidemark status` and `tidemark snapshot`, and logs the status during a long wait.
//
// The first few members poll for requests, and one of them queries all members. The queries are
// datagrams, which never count as a stalled link, so asking cannot get a slow node evicted. All
// functions and handlers run on the transport's thread.
class StatusService {
 public:
  using Clock = Profiler::Clock;
  using ReplyHandler = std::function<void(nlohmann::json)>;

  struct Handlers {
    // See build_job_status(); without "barriers_per_hour".
    std::function<nlohmann::json()> get_node_status;
    // Returns false if the job writes no snapshots.
    std::function<bool(bool stops_job)> request_snapshot;
    // See InputCache. The offset travels in this service's datagrams, and each tick repeats it.
    std::function<std::optional<uint64_t>()> poll_stalled_input;
    std::function<void(uint64_t offset)> unblock_input;
  };

  // The references outlive this object.
  StatusService(NodeId self, uint32_t replica_count, const std::vector<NodeAddress>& addresses,
                std::vector<std::filesystem::path> request_directories, Clock::duration long_wait,
                const Profiler& profiler, Transport& transport, Handlers handlers);

  void set_configuration(std::shared_ptr<const Configuration> configuration);
  // Called about ten times per second. With `has_outage`, other nodes get requests first.
  void handle_tick(Clock::time_point now, uint64_t barrier_count, bool has_outage);
  // The first member logs the first such text of all nodes, and no other.
  void report_wrapper_warning(std::string text);

 private:
  struct Query {
    Clock::time_point deadline;
    std::map<NodeId, nlohmann::json> node_statuses;
    std::vector<ReplyHandler> handlers;
  };

  bool is_polling() const;
  void sample_progress(Clock::time_point now, uint64_t barrier_count);
  void watch_waits(Clock::time_point now);
  void handle_request(const RequestInbox::Message& request);
  void handle_message(Peer source, const nlohmann::json& message);
  void send_wrapper_warning();
  void log_long_wait(NodeId source, double seconds);
  void send_message(NodeId destination, const nlohmann::json& message);
  nlohmann::json get_node_status() const;
  void query_members(ReplyHandler handler);
  void finish_query();

  const NodeId self_;
  const uint32_t replica_count_;
  const std::vector<NodeAddress>& addresses_;
  const Clock::duration long_wait_;
  const Profiler& profiler_;
  Transport& transport_;
  Handlers handlers_;
  RequestInbox inbox_;
  std::shared_ptr<const Configuration> configuration_;
  // Recent barrier counts with the times at which they were first seen.
  std::deque<std::pair<Clock::time_point, uint64_t>> progress_;
  std::optional<Query> query_;
  uint64_t query_count_ = 0;
  // Doubles while a wait lasts.
  Clock::duration wait_threshold_;
  Clock::time_point next_log_time_;
  // Each tick repeats it until the first member has answered.
  std::string pending_wrapper_warning_;
  bool is_wrapper_warning_logged_ = false;
};

}  // namespace tidemark
