#include "cli/job/domain_exchange.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

#include "cli/job/files.h"
#include "diagnosis/json_messages.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kIncarnation = 1;
constexpr NodeId kCollector{0};
constexpr auto kAcknowledgementTimeout = 2s;
// The event loop sends the acknowledgement meanwhile.
constexpr auto kFlushTime = 100ms;

// Each node sends its name to the collector, which confirms it with true, and acknowledges the list
// of all with null.
class DomainExchange {
 public:
  DomainExchange(const FileDescriptor& listener, const TransportOptions& options)
      : node_count_(options.addresses.size()), transport_(io_context_, listener, options) {
    transport_.set_handler(Service::diagnosis, [this](Peer source, const Bytes& bytes) {
      const json message = decode_json_message(bytes);
      if (message.is_string()) {
        own_names_[source.node] = message;
        send_message(source.node, true);
      } else if (message.is_boolean()) {
        is_name_received_ = true;
      } else if (message.is_array()) {
        all_names_ = message.get<std::vector<std::string>>();
      } else {
        ++acknowledgement_count_;
      }
    });
  }
  DomainExchange(const DomainExchange&) = delete;
  ~DomainExchange() { io_context_.stop(); }

  std::vector<std::string> collect_names(const std::string& own_name, Clock::duration timeout) {
    run_until(timeout, [this] { return own_names_.size() + 1 == node_count_; });
    std::vector<std::string> names{own_name};
    for (const auto& [node, name] : own_names_) names.push_back(name);
    if (names.size() < node_count_) names.clear();
    for (const auto& [node, name] : own_names_) send_message(node, names);
    const size_t sent_count = own_names_.size();
    run_until(kAcknowledgementTimeout, [&] { return acknowledgement_count_ == sent_count; });
    return names;
  }

  std::vector<std::string> request_names(const std::string& own_name, Clock::duration timeout) {
    send_message(kCollector, own_name);
    run_until(2 * timeout, [this] { return is_name_received_; });
    // A collector that has counted this node may still be waiting for another.
    if (is_name_received_)
      run_until(timeout + kAcknowledgementTimeout, [this] { return all_names_.has_value(); });
    send_message(kCollector, nullptr);
    io_context_.run_for(kFlushTime);
    return all_names_.value_or(std::vector<std::string>());
  }

 private:
  void run_until(Clock::duration timeout, const std::function<bool()>& is_complete) {
    const Clock::time_point deadline = Clock::now() + timeout;
    while (!is_complete() && Clock::now() < deadline) io_context_.run_one_for(10ms);
  }

  void send_message(NodeId node, const json& message) {
    transport_.send_message({node, kIncarnation}, Service::diagnosis, Lane::control,
                            {encode_json_message(message)});
  }

  const size_t node_count_;
  asio::io_context io_context_{1};
  Transport transport_;
  std::map<NodeId, std::string> own_names_;
  std::optional<std::vector<std::string>> all_names_;
  size_t acknowledgement_count_ = 0;
  bool is_name_received_ = false;
};

std::vector<std::string> run_exchange(const JobDescription& job, NodeId node,
                                      const FileDescriptor& listener) {
  std::signal(SIGPIPE, SIG_IGN);
  JobDescription exchange_job = job;
  exchange_job.job_id += "-domains";
  // Both timeouts leave a node that takes no part the time to wait for the job.
  const auto timeout = std::chrono::milliseconds(job.start_timeout_ms) / 4;
  const spdlog::level::level_enum level = spdlog::get_level();
  // Nodes that have finished the exchange connect with the job's key.
  spdlog::set_level(spdlog::level::err);
  std::vector<std::string> names;
  {
    DomainExchange exchange(listener, {.self = {node, kIncarnation},
                                       .addresses = job.addresses,
                                       .key = get_job_key(exchange_job),
                                       .is_encrypted = job.is_encrypted,
                                       .network_address = find_node_network_address(job, node)});
    names = node == kCollector ? exchange.collect_names(job.own_domain_name, timeout)
                               : exchange.request_names(job.own_domain_name, timeout);
  }
  spdlog::set_level(level);
  if (names.empty() && node == kCollector) {
    spdlog::warn(
        "the job has no failure domains: a node has not reported its SLURM_TOPOLOGY_ADDR within a "
        "quarter of --start-timeout");
  }
  if (std::ranges::adjacent_find(names, std::not_equal_to()) == names.end()) return {};
  return names;
}

// The file has one value for each Slurm step, because a later allocation may have other switches.
json get_exchange_id(const JobDescription& job) {
  return {get_job_fingerprint(job), job.slurm_step_id, job.own_domain_name};
}

std::filesystem::path get_names_path(const JobDescription& job, NodeId node) {
  if (!job.run_directory.empty()) return get_node_file_path(job.run_directory, node, "domains");
  return get_node_file_path(get_state_directory(), node,
                            job.addresses.at(to_index(node)).host + ".domains");
}

}  // namespace

std::vector<std::string> exchange_domain_names(const JobDescription& job, NodeId node,
                                               const FileDescriptor& listener) {
  if (job.slurm_step_id.empty()) return run_exchange(job, node, listener);
  const std::filesystem::path path = get_names_path(job, node);
  const json saved = json::parse(std::ifstream(path), nullptr, /*allow_exceptions=*/false);
  if (saved.is_object() && saved.value("id", json()) == get_exchange_id(job))
    return saved.at("names");
  std::vector<std::string> names = run_exchange(job, node, listener);
  try {
    std::filesystem::create_directories(path.parent_path());
    publish_file(path, json{{"id", get_exchange_id(job)}, {"names", names}}.dump());
  } catch (const std::system_error& error) {
    spdlog::warn("node {} could not join the job again after a restart: {}", to_index(node),
                 error.what());
  }
  return names;
}

}  // namespace tidemark
