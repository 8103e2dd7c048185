#include "diagnosis/status_service.h"

#include <spdlog/spdlog.h>

#include "diagnosis/json_messages.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

// More than one, so that a job with a paused node still answers.
constexpr size_t kPollingNodeCount = 3;
constexpr auto kQueryTimeout = 2s;
// A node without a configuration or with an outage may have been evicted or restarted, and knows
// less than the members. It answers only requests that no member has accepted within this time.
constexpr auto kNonMemberDelay = 1s;
constexpr auto kProgressSampleInterval = 1s;
constexpr auto kProgressWindow = 60s;

}  // namespace

StatusService::StatusService(NodeId self, uint32_t replica_count,
                             const std::vector<NodeAddress>& addresses,
                             std::vector<std::filesystem::path> request_directories,
                             Clock::duration long_wait, const Profiler& profiler,
                             Transport& transport, Handlers handlers)
    : self_(self),
      replica_count_(replica_count),
      addresses_(addresses),
      long_wait_(long_wait),
      profiler_(profiler),
      transport_(transport),
      handlers_(std::move(handlers)),
      inbox_(std::move(request_directories)),
      wait_threshold_(long_wait) {
  transport_.set_handler(Service::diagnosis, [this](Peer source, const Bytes& message) {
    try {
      handle_message(source, decode_json_message(message));
    } catch (const json::exception& error) {
      spdlog::debug("status message of node {}: {}", to_index(source.node), error.what());
    }
  });
}

void StatusService::set_configuration(std::shared_ptr<const Configuration> configuration) {
  configuration_ = std::move(configuration);
}

bool StatusService::is_polling() const {
  if (!configuration_) return to_index(self_) == 0;
  const std::vector<Member>& members = configuration_->members;
  return self_ <= members[std::min(members.size(), kPollingNodeCount) - 1].node;
}

void StatusService::handle_tick(Clock::time_point now, uint64_t barrier_count, bool has_outage) {
  sample_progress(now, barrier_count);
  if (query_ && now > query_->deadline) finish_query();
  if (configuration_) watch_waits(now);
  send_wrapper_warning();
  if (const auto offset = handlers_.poll_stalled_input(); offset && configuration_) {
    for (const Member& member : configuration_->members) {
      if (member.node != self_) send_message(member.node, {{"stalled_input_offset", *offset}});
    }
  }
  if (!is_polling()) return;
  const Clock::duration min_age = configuration_ && !has_outage ? 0s : kNonMemberDelay;
  for (const RequestInbox::Message& request : inbox_.poll_requests(min_age))
    handle_request(request);
}

void StatusService::report_wrapper_warning(std::string text) {
  if (is_wrapper_warning_logged_ || !pending_wrapper_warning_.empty()) return;
  pending_wrapper_warning_ = std::move(text);
  send_wrapper_warning();
}

void StatusService::send_wrapper_warning() {
  if (pending_wrapper_warning_.empty() || !configuration_) return;
  send_message(configuration_->members.front().node,
               {{"wrapper_warning", pending_wrapper_warning_}});
}

void StatusService::sample_progress(Clock::time_point now, uint64_t barrier_count) {
  // A node that joins, or a job that resumes, jumps from 0 to the job's count.
  if (barrier_count == 0) return;
  if (progress_.empty() || (barrier_count != progress_.back().second &&
                            now - progress_.back().first >= kProgressSampleInterval)) {
    progress_.emplace_back(now, barrier_count);
  }
  while (progress_.size() > 2 && now - progress_[1].first > kProgressWindow) progress_.pop_front();
}

void StatusService::watch_waits(Clock::time_point now) {
  const Clock::duration wait = profiler_.get_longest_wait(now);
  if (wait < long_wait_) wait_threshold_ = long_wait_;
  if (wait < wait_threshold_) return;
  wait_threshold_ = 2 * wait;
  send_message(configuration_->members.front().node, {{"wait_seconds", wait / 1.0s}});
}

void StatusService::handle_request(const RequestInbox::Message& request) {
  const auto send_reply = [this, path = request.path](json reply) {
    inbox_.send_reply({path, std::move(reply)});
  };
  if (request.contents.contains("snapshot") &&
      !handlers_.request_snapshot(request.contents.contains("stop"))) {
    return send_reply({{"error", "the job was started without --snapshot-directory"}});
  }
  query_members(send_reply);
}

void StatusService::handle_message(Peer source, const json& message) {
  if (message.contains("wait_seconds")) return log_long_wait(source.node, message["wait_seconds"]);
  if (message.contains("wrapper_warning")) {
    if (!std::exchange(is_wrapper_warning_logged_, true))
      spdlog::warn("{}", message["wrapper_warning"].get<std::string>());
    return send_message(source.node, {{"is_wrapper_warning_logged", true}});
  }
  if (message.contains("is_wrapper_warning_logged")) {
    is_wrapper_warning_logged_ = true;
    return pending_wrapper_warning_.clear();
  }
  if (message.contains("stalled_input_offset"))
    return handlers_.unblock_input(message["stalled_input_offset"]);
  if (!message.contains("status")) {
    return send_message(source.node,
                        {{"query", message.at("query")}, {"status", get_node_status()}});
  }
  if (!query_ || message.at("query") != query_count_) return;
  // A restarted process has none of its predecessor's copies.
  if (!configuration_->has_member({source.node, source.incarnation})) return;
  query_->node_statuses[source.node] = message["status"];
  if (query_->node_statuses.size() >= configuration_->members.size()) finish_query();
}

// Many nodes report the same wait.
void StatusService::log_long_wait(NodeId source, double seconds) {
  if (Clock::now() < next_log_time_) return;
  next_log_time_ = Clock::now() + long_wait_;
  query_members([source, seconds](const json& status) {
    spdlog::warn("a rank on node {} has waited for {:.1f} s (--long-wait)\n{}", to_index(source),
                 seconds, format_job_status(status));
  });
}

void StatusService::send_message(NodeId destination, const json& message) {
  transport_.send_datagram(destination, Service::diagnosis, encode_json_message(message));
}

json StatusService::get_node_status() const {
  json status = handlers_.get_node_status();
  double barriers_per_hour = 0;
  if (!progress_.empty()) {
    const auto [start_time, start_count] = progress_.front();
    barriers_per_hour =
        (status.at("barrier_count").get<double>() - static_cast<double>(start_count)) /
        ((Clock::now() - start_time) / 1.0h);
  }
  status["barriers_per_hour"] = barriers_per_hour;
  return status;
}

void StatusService::query_members(ReplyHandler handler) {
  if (!configuration_) {
    return handler(
        build_job_status(nullptr, replica_count_, addresses_, {{self_, get_node_status()}}));
  }
  if (!query_) {
    query_ = Query{Clock::now() + kQueryTimeout};
    ++query_count_;
    for (const Member& member : configuration_->members) {
      send_message(member.node, {{"query", query_count_}});
    }
  }
  query_->handlers.push_back(std::move(handler));
}

void StatusService::finish_query() {
  const Query query = *std::exchange(query_, std::nullopt);
  const json status =
      build_job_status(configuration_.get(), replica_count_, addresses_, query.node_statuses);
  for (const ReplyHandler& handler : query.handlers) handler(status);
}

}  // namespace tidemark
