// `tidemark drain`. DrainService is its other end.
#pragma once

#include <vector>

#include "cli/commands/job_requests.h"

namespace tidemark {

struct DrainOptions {
  // Its timeout also limits the wait for a drain that cannot begin.
  RequestOptions request{.timeout_ms = 20'000};
  std::vector<std::string> hosts;
  std::vector<uint32_t> node_indices;
};

// Returns 0 when the job no longer needs the nodes. Otherwise throws std::exception.
int drain_nodes(const DrainOptions& options);

}  // namespace tidemark
