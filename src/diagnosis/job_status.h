// The result of `tidemark status`. docs/guide/diagnosis.md describes its keys.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "protocol/types/configuration.h"
#include "protocol/types/rank_status.h"
#include "transport/transport.h"

namespace tidemark {

// An element of a node's "ranks". `seconds` is the time in the current activity.
nlohmann::json encode_rank_status(const RankStatus& status, double seconds);

// `node_statuses` has {"ranks", "barrier_count", "barriers_per_hour", "outage", "last_snapshot"}
// for each member that has answered, and "store_fault" if it has one. `configuration` is null
// before the job has formed.
nlohmann::json build_job_status(const Configuration* configuration, uint32_t replica_count,
                                const std::vector<NodeAddress>& addresses,
                                const std::map<NodeId, nlohmann::json>& node_statuses);

// One line, without a newline, for a status's "last_snapshot".
std::string format_snapshot(const nlohmann::json& snapshot);

// Lines without a final newline. Long lists are abbreviated.
std::string format_job_status(const nlohmann::json& status);

}  // namespace tidemark
