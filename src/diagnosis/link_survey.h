// The network part of `tidemark doctor`.
#pragma once

#include <nlohmann/json.hpp>

#include "transport/transport.h"

namespace tidemark {

// All nodes of a survey have this incarnation, so each can address the others from the start.
inline constexpr uint64_t kSurveyIncarnation = 1;

// Runs on every node at once, over the transport that a job would use. Each node contacts the nodes
// that follow it, and then all send bulk data to their successors, as replication does.
//
// Returns an array, indexed by node, with null for a node that did not report, and otherwise
// {"unreachable_nodes", "round_trip_seconds", "bytes_per_second", "host": `host_findings`}. Only
// node 0 receives the others' entries; a node whose entry it has received gets an empty array and
// node 0's verdict.
struct SurveyResult {
  nlohmann::json nodes;
  // All nodes have reported, reach each other, share a store, and have no entry in "host"/"errors".
  bool is_healthy = false;
};
// Gets the nodes that have answered, which remain in survey_links() until it has returned. Returns
// further entries of "host"/"errors".
using PeerCheck = std::function<std::vector<std::string>(const std::vector<NodeId>&)>;
SurveyResult survey_links(const FileDescriptor& listener, const TransportOptions& options,
                          std::chrono::milliseconds timeout, nlohmann::json host_findings,
                          const PeerCheck& check_peers = {});

// Whether both entries of SurveyResult::nodes have a "host"/"store_id", and the two differ.
bool has_other_store(const nlohmann::json& entry, const nlohmann::json& other_entry);

}  // namespace tidemark
