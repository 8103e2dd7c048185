#pragma once

#include <string>
#include <vector>

#include "common/fields.h"

namespace tidemark {

// What a rank needs on the node to which it moves.
struct MoveRequirements {
  // The files of its command and its code.
  std::vector<std::string> paths;
  // See LoadCost.
  uint64_t shard_bytes = 0;
  uint64_t rank_bytes = 0;
  // LoadCost::get_missing_bytes() of its present node, which the move must not exceed.
  uint64_t missing_bytes = 0;
  // A file that it has written on a local disk, and identify_parent_directory() of that path.
  std::string local_path;
  std::string local_directory_id;
  // Why it must stay on its host, if that is so, and identify_parent_directory() of "/" there.
  std::string host_dependency;
  std::string root_directory_id;
  // Why its restart on any other node would be unverified, if that is so.
  std::string restart_error;
  // Why no node can start it again in main(), if that is so.
  std::string start_error;
  TIDEMARK_FIELDS(paths, shard_bytes, rank_bytes, missing_bytes, local_path, local_directory_id,
                  host_dependency, root_directory_id, restart_error, start_error)
};

}  // namespace tidemark
