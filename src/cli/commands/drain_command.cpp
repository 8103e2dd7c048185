#include "cli/commands/drain_command.h"

#include <spdlog/spdlog.h>

#include <list>

#include "cli/commands/require_condition.h"
#include "common/files.h"
#include "diagnosis/request_files.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using nlohmann::json;
using Clock = std::chrono::steady_clock;

// A request is repeated after this time, because the node that has accepted it may have failed.
constexpr auto kRepeatInterval = 1s;
// Once one job has answered, the directories of killed jobs get this long.
constexpr auto kOtherJobTimeout = 3s;

// The requests to the job in one directory, until one of them has a reply.
class Query {
 public:
  Query(fs::path directory, json body) : directory_(std::move(directory)), body_(std::move(body)) {}

  // A job removes its temporary directory when it ends.
  bool has_directory() const { return fs::exists(directory_); }

  // A node whose new incarnation has not read the job's record yet gives no reply that counts.
  std::optional<json> poll_reply() {
    for (const PendingRequest& request : requests_) {
      std::optional<json> reply = request.read_reply();
      if (reply && (reply->contains("epoch") || reply->at("state") == "invalid")) return reply;
    }
    if (requests_.empty() || (requests_.back().is_accepted() && Clock::now() > repeat_time_)) {
      repeat_time_ = Clock::now() + kRepeatInterval;
      try {
        requests_.emplace_back(directory_, body_, RequestKind::drain);
      } catch (const std::exception&) {
        if (has_directory()) throw;
      }
    }
    return std::nullopt;
  }

 private:
  fs::path directory_;
  json body_;
  std::list<PendingRequest> requests_;
  Clock::time_point repeat_time_;
};

std::map<fs::path, json> query_directories(const std::vector<fs::path>& directories,
                                           const json& body, Clock::duration timeout) {
  std::map<fs::path, Query> queries;
  for (const fs::path& directory : directories) queries.try_emplace(directory, directory, body);
  std::map<fs::path, json> replies;
  for (auto deadline = Clock::now() + timeout; !queries.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kReplyPollInterval);
    for (auto query = queries.begin(); query != queries.end();) {
      const std::optional<json> reply = query->second.poll_reply();
      if (reply) replies[query->first] = *reply;
      if (reply) deadline = std::min(deadline, Clock::now() + kOtherJobTimeout);
      query = reply || !query->second.has_directory() ? queries.erase(query) : std::next(query);
    }
  }
  return replies;
}

// Returns the directory and the reply of the only job that has any node of `body`.
std::pair<fs::path, json> find_job(const RequestOptions& options, const json& body) {
  std::map<fs::path, json> replies = query_directories(
      find_job_directories(options), body, std::chrono::milliseconds(options.timeout_ms));
  if (replies.empty()) throw std::runtime_error(describe_missing_job(options));
  const std::string first_reason = replies.begin()->second.at("reason");
  // A job that lacks some of the nodes still needs the others.
  std::erase_if(replies, [](const auto& entry) {
    return !entry.second.value("has_named_node", entry.second.at("state") != "invalid");
  });
  require_condition(!replies.empty(), "{}", first_reason);
  if (replies.size() > 1) throw std::runtime_error(describe_ambiguous_job(replies.size()));
  const json& reply = replies.begin()->second;
  require_condition(reply.at("state") != "invalid", "{}", reply.at("reason").get<std::string>());
  return *replies.begin();
}

}  // namespace

int drain_nodes(const DrainOptions& options) {
  require_condition(!options.hosts.empty() || !options.node_indices.empty(),
                    "drain needs a HOST or --node-index");
  json body{{"hosts", options.hosts}, {"node_indices", options.node_indices}};
  const auto [directory, first_reply] = find_job(options.request, body);
  const std::string nodes = first_reply.at("nodes");
  body["first_epoch"] = first_reply.at("epoch");
  body["job_id"] = first_reply.value("job_id", uint64_t{0});
  const std::chrono::milliseconds timeout(options.request.timeout_ms);
  std::string printed_reason;
  for (Clock::time_point unblocked_time = Clock::now();;) {
    const std::map<fs::path, json> replies = query_directories({directory}, body, timeout);
    if (replies.empty()) {
      throw std::runtime_error(fmt::format(
          "the job ended or stopped answering before the drain of {} was complete", nodes));
    }
    const std::string state = replies.begin()->second.at("state");
    const std::string reason = replies.begin()->second.at("reason");
    if (state == "complete") break;
    if (state == "pending") {
      unblocked_time = Clock::now();
    } else if (state != "blocked" || Clock::now() > unblocked_time + timeout) {
      throw std::runtime_error(fmt::format("the drain of {} is refused: {}", nodes, reason));
    } else if (std::exchange(printed_reason, reason) != reason) {
      spdlog::warn("the drain of {} waits: {}", nodes, reason);
    }
  }
  write_text(STDOUT_FILENO, fmt::format("the job no longer needs {}\n", nodes),
             "writing the result");
  return 0;
}

}  // namespace tidemark
