#pragma once

#include <string>
#include <vector>

#include "common/fields.h"

namespace tidemark {

// What a rank needs on the node to which it moves.
struct MoveRequirements {
  // The files of its command, its code, and its output on a local disk.
  std::vector<std::string> paths;
  // See LoadCost.
  uint64_t shard_bytes = 0;
  uint64_t rank_bytes = 0;
  // LoadCost::get_missing_bytes() of its present node, which the move must not exceed.
  uint64_t missing_bytes = 0;
  TIDEMARK_FIELDS(paths, shard_bytes, rank_bytes, missing_bytes)
};

}  // namespace tidemark
