#pragma once

#include "membership/planning/planner.h"

namespace tidemark {

// All nodes on one host, unless `nodes_per_host` is given.
inline JobLayout create_layout(uint32_t node_count, uint32_t worker_count,
                               uint32_t replica_count = 2, uint32_t spare_count = 0,
                               uint32_t nodes_per_host = UINT32_MAX) {
  JobLayout layout{worker_count, replica_count, spare_count, {}};
  for (uint32_t node = 0; node < node_count; ++node) {
    layout.host_indices.push_back(node / nodes_per_host);
  }
  return layout;
}

}  // namespace tidemark
