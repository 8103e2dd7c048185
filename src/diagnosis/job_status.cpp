#include "diagnosis/job_status.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace tidemark {
namespace {

using nlohmann::json;

constexpr size_t kMaxHeldLockCount = 256;
constexpr size_t kMaxListedCount = 8;
// Indexed by RankActivity.
constexpr std::array kActivityNames{
    "starting",           "computing",        "fetching", "committing", "awaiting_lock",
    "awaiting_condition", "awaiting_barrier", "exited",   "lost",       "replaying"};

// A copy counts only if its node is in `node_statuses`, because `configuration` lists a failed node
// until the membership store accepts its eviction.
json describe_replication(const Configuration& configuration, uint32_t replica_count,
                          const std::map<NodeId, json>& node_statuses, bool has_store_fault) {
  bool has_unreachable_copy = false;
  size_t min_copy_count = SIZE_MAX;
  size_t joining_count = 0;
  for (const ShardPlacement& shard : configuration.shards) {
    size_t copy_count = 0;
    for (const Replica& replica : shard.replicas) {
      const bool is_reachable = node_statuses.contains(replica.node);
      if (!is_reachable) has_unreachable_copy = true;
      if (!replica.is_in_sync) ++joining_count;
      if (is_reachable && replica.is_in_sync) ++copy_count;
    }
    min_copy_count = std::min(min_copy_count, copy_count);
  }
  const auto get_state = [&] {
    if (configuration.state != JobState::active) return "under_replicated";
    if (has_unreachable_copy) return "unreachable";
    if (joining_count != 0) return configuration.moving_ranks.empty() ? "copying" : "moving";
    if (configuration.is_degraded) return "suspended";
    if (has_store_fault) return "store_unavailable";
    if (min_copy_count < replica_count) return "reduced";
    return replica_count == 1 ? "unreplicated" : "healthy";
  };
  return {{"state", get_state()},
          {"min_copy_count", min_copy_count},
          {"replica_count", replica_count},
          {"joining_replica_count", joining_count}};
}

json collect_ranks(const Configuration& configuration, const std::map<NodeId, json>& statuses) {
  json ranks = json::array();
  for (uint32_t rank = 0; rank < configuration.get_worker_count(); ++rank) {
    ranks.push_back({{"rank", rank},
                     {"node", to_index(configuration.get_primary(ShardId{rank}))},
                     {"activity", "unknown"}});
  }
  for (const auto& [node, status] : statuses) {
    for (const json& rank : status.at("ranks")) {
      json& entry = ranks.at(rank.at("rank").get<size_t>());
      if (entry["node"] == to_index(node)) entry.update(rank);
    }
  }
  return ranks;
}

// Contended locks come first.
json collect_locks(const json& ranks) {
  std::map<uint64_t, json> locks;
  const auto get_lock = [&locks](uint64_t lock) -> json& {
    return locks
        .try_emplace(lock, json{{"lock", lock}, {"holder", nullptr}, {"waiters", json::array()}})
        .first->second;
  };
  for (const json& rank : ranks) {
    for (const json& lock : rank.value("held_locks", json()))
      get_lock(lock)["holder"] = rank["rank"];
    if (rank.contains("awaited_lock")) {
      get_lock(rank["awaited_lock"])["waiters"].push_back(rank["rank"]);
    }
  }
  json::array_t list;
  for (auto& [lock, entry] : locks) list.push_back(std::move(entry));
  std::stable_sort(list.begin(), list.end(), [](const json& left, const json& right) {
    return left["waiters"].size() > right["waiters"].size();
  });
  return list;
}

json describe_barrier(const json& ranks, uint64_t passed_count) {
  size_t arrived_count = 0;
  json missing_ranks = json::array();
  for (const json& rank : ranks) {
    if (rank["activity"] == "exited" || rank["activity"] == "lost") continue;
    if (rank.value("arrival_count", uint64_t{0}) > passed_count) {
      ++arrived_count;
    } else {
      missing_ranks.push_back(rank["rank"]);
    }
  }
  return {{"arrived_count", arrived_count}, {"missing_ranks", missing_ranks}};
}

template <class Formatter>
std::string format_list(const json& items, const char* separator, Formatter format_item) {
  std::vector<std::string> parts;
  for (const json& item : items) {
    if (parts.size() == kMaxListedCount) {
      parts.push_back(fmt::format("and {} more", items.size() - kMaxListedCount));
      break;
    }
    parts.push_back(format_item(item));
  }
  return fmt::format("{}", fmt::join(parts, separator));
}

std::string format_rank(const json& status, const json& index) {
  const json& rank = status.at("ranks").at(index.get<size_t>());
  std::string activity = rank.at("activity");
  std::replace(activity.begin(), activity.end(), '_', ' ');
  if (rank.contains("awaited_lock")) activity.append(" ").append(rank["awaited_lock"].dump());
  if (rank.contains("process_id")) {
    activity += fmt::format(" for {:.1f} s, pid {}", rank.at("seconds").get<double>(),
                            rank["process_id"].dump());
  }
  const json& node = status.at("nodes").at(rank.at("node").get<size_t>());
  return fmt::format("rank {} (node {} on {}, {})", index.dump(), rank["node"].dump(),
                     node.at("host").get<std::string>(), activity);
}

std::string format_members(const json& status) {
  std::map<std::string, json> nodes_by_state;
  for (const json& node : status.at("nodes")) nodes_by_state[node.at("state")].push_back(node);
  std::string text = fmt::format("members: {} of {} nodes",
                                 nodes_by_state["member"].size() + nodes_by_state["silent"].size(),
                                 status["nodes"].size());
  for (const auto& [state, label] :
       {std::pair{"silent", "not answering"}, std::pair{"absent", "not in the job"}}) {
    if (nodes_by_state[state].empty()) continue;
    text += fmt::format("; {}: ", label);
    text += format_list(nodes_by_state[state], ", ", [](const json& node) {
      return fmt::format("node {} on {}", node["node"].dump(), node["host"].get<std::string>());
    });
  }
  return text;
}

// Returns one line for each rank that has `key`, with `format` applied to its number and that
// value.
std::string format_rank_reasons(const json& status, const char* key, const char* format) {
  json ranks = json::array();
  for (const json& rank : status.at("ranks")) {
    if (rank.contains(key)) ranks.push_back(rank);
  }
  if (ranks.empty()) return "";
  return std::string(1, '\n') + format_list(ranks, "\n", [&](const json& rank) {
           return fmt::format(fmt::runtime(format), rank.at("rank").dump(),
                              rank[key].get<std::string>());
         });
}

std::string format_lock(const json& status, const json& lock) {
  std::string text =
      fmt::format("lock {}: {}", lock.at("lock").dump(),
                  lock.at("holder").is_null() ? "no known holder"
                                              : "held by " + format_rank(status, lock["holder"]));
  if (lock.at("waiters").empty()) return text;
  return text + "; awaited by " +
         format_list(lock["waiters"], ", ", [](const json& rank) { return "rank " + rank.dump(); });
}

}  // namespace

json encode_rank_status(const RankStatus& status, double seconds) {
  json entry{{"rank", to_index(status.rank)},
             {"activity", kActivityNames.at(to_index(status.activity))},
             {"seconds", seconds},
             {"restart_count", status.restart_count},
             {"arrival_count", status.arrival_count},
             {"held_locks", json::array()}};
  for (const LockId lock : status.held_locks) {
    if (entry["held_locks"].size() == kMaxHeldLockCount) break;
    entry["held_locks"].push_back(to_index(lock));
  }
  entry["is_protected"] = status.is_protected;
  if (!status.unprotected_reason.empty()) entry["unprotected_reason"] = status.unprotected_reason;
  if (status.unverified_reason) entry["unverified_reason"] = *status.unverified_reason;
  entry["checkpoint_count"] = status.checkpoint_count;
  entry["checkpoint_bytes"] = status.checkpoint_bytes;
  entry["input_log_bytes"] = status.input_log_bytes;
  entry["is_replicated_by_replay"] = status.is_replicated_by_replay;
  entry["exclusive_page_count"] = status.exclusive_page_count;
  if (status.awaited_lock) entry["awaited_lock"] = to_index(*status.awaited_lock);
  return entry;
}

json build_job_status(const Configuration* configuration, uint32_t replica_count,
                      const std::vector<NodeAddress>& addresses,
                      const std::map<NodeId, json>& node_statuses) {
  json status{{"barrier_count", 0},
              {"barriers_per_hour", 0.0},
              {"outage", nullptr},
              {"store_fault", nullptr},
              {"last_snapshot", nullptr}};
  for (const NodeAddress& address : addresses) {
    json& nodes = status["nodes"];
    nodes.push_back({{"node", nodes.size()}, {"host", address.host}, {"state", "absent"}});
  }
  for (const auto& [node, node_status] : node_statuses) {
    // A node that has just joined has no rate yet.
    for (const char* key : {"barrier_count", "barriers_per_hour"}) {
      status[key] = std::max(status[key], node_status.at(key));
    }
    if (status["outage"].is_null()) status["outage"] = node_status.at("outage");
    if (status["store_fault"].is_null() && node_status.contains("store_fault")) {
      status["store_fault"] =
          fmt::format("node {}: {}", to_index(node), node_status["store_fault"].get<std::string>());
    }
    if (node_status.contains("snapshot_directory")) {
      status["snapshot_directory"] = node_status["snapshot_directory"];
      status["is_stop_requested"] =
          status.value("is_stop_requested", false) || node_status.at("is_stop_requested");
    }
    const json& snapshot = node_status.at("last_snapshot");
    json& latest = status["last_snapshot"];
    if (latest.is_null() ||
        (!snapshot.is_null() && snapshot.at("barrier_count") > latest.at("barrier_count"))) {
      latest = snapshot;
    }
  }
  if (configuration == nullptr) return status;
  for (const Member& member : configuration->members) {
    status["nodes"].at(to_index(member.node))["state"] =
        node_statuses.contains(member.node) ? "member" : "silent";
  }
  status["epoch"] = to_index(configuration->epoch);
  status["epoch_reason"] = configuration->reason;
  status["replication"] = describe_replication(*configuration, replica_count, node_statuses,
                                               !status["store_fault"].is_null());
  status["ranks"] = collect_ranks(*configuration, node_statuses);
  status["locks"] = collect_locks(status["ranks"]);
  status["barrier"] = describe_barrier(status["ranks"], status["barrier_count"]);
  return status;
}

std::string format_snapshot(const json& snapshot) {
  const std::string error = snapshot.at("error");
  return fmt::format(
      "snapshot of barrier {}: {}", snapshot.at("barrier_count").dump(),
      error.empty() ? snapshot.at("manifest_path").get<std::string>() : "failed: " + error);
}

std::string format_job_status(const json& status) {
  std::string outage;
  if (status.at("outage").is_string()) outage = "\noutage: " + status["outage"].get<std::string>();
  if (!status.contains("epoch")) return "the job has not formed yet" + outage;

  const uint64_t barrier_count = status.at("barrier_count");
  std::string text = fmt::format("progress: {} barriers, {:.0f} per hour", barrier_count,
                                 status.at("barriers_per_hour").get<double>());
  if (status.contains("steps_per_hour")) {
    text += fmt::format("; {:.0f} steps per hour", status["steps_per_hour"].get<double>());
  }
  const json& replication = status.at("replication");
  const std::string reason = status.at("epoch_reason");
  text += fmt::format(
      "\n{}\nepoch {}{}{}\nreplication: {}; in-sync copies of each shard: {} of {}{}",
      format_members(status), status["epoch"].dump(), reason.empty() ? "" : ": ", reason,
      replication.at("state").get<std::string>(), replication.at("min_copy_count").dump(),
      replication.at("replica_count").dump(), outage);
  if (const json fault = status.value("store_fault", json()); fault.is_string()) {
    text += "\nmembership store: unusable from " + fault.get<std::string>();
  }
  if (!status.at("last_snapshot").is_null()) {
    text.append("\n").append(format_snapshot(status["last_snapshot"]));
  }
  text += format_rank_reasons(status, "unprotected_reason", "rank {} is not protected: {}");
  text +=
      format_rank_reasons(status, "unverified_reason", "the result of rank {} is unverified: {}");
  const json& barrier = status.at("barrier");
  if (barrier.at("arrived_count") != 0 && !barrier.at("missing_ranks").empty()) {
    text += fmt::format("\nbarrier {}: {} of {} ranks have arrived; waiting for\n  ",
                        barrier_count + 1, barrier["arrived_count"].dump(), status["ranks"].size());
    text += format_list(barrier["missing_ranks"], "\n  ",
                        [&](const json& rank) { return format_rank(status, rank); });
  }
  if (status.at("locks").empty()) return text;
  return text + "\n" + format_list(status["locks"], "\n", [&](const json& lock) {
           return format_lock(status, lock);
         });
}

}  // namespace tidemark
