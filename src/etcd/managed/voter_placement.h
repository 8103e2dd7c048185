// Spreads etcd's voters over the hosts and the failure domains. `domain_indices` is as in
// JobLayout.
#pragma once

#include <vector>

#include "transport/transport.h"

namespace tidemark::etcd {

// Returns the first node of 1, 2, 3 or 5 hosts, in ascending order. The domains supply their first
// hosts in turn.
std::vector<NodeId> select_initial_nodes(const std::vector<NodeAddress>& addresses,
                                         const std::vector<uint32_t>& domain_indices);

// Groups `candidates` by the number of `voters` in their domains, the fewest first.
std::vector<std::vector<NodeId>> group_candidates(const std::vector<uint32_t>& domain_indices,
                                                  const std::vector<NodeId>& voters,
                                                  const std::vector<NodeId>& candidates);

// If one domain has most of `voters`, returns the `candidates` that would spread them more evenly
// in place of one of its voters.
std::vector<NodeId> find_spreading_candidates(const std::vector<uint32_t>& domain_indices,
                                              const std::vector<NodeId>& voters,
                                              std::vector<NodeId> candidates);

// Returns a voter of a domain with the most voters, other than `leader`.
NodeId select_surplus_voter(const std::vector<uint32_t>& domain_indices,
                            const std::vector<NodeId>& voters, NodeId leader);

}  // namespace tidemark::etcd
