#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace tidemark {

// Under RestartMode::phases, the files that a rank's commits have left on the hosts' own disks.
// Each path has a hash of its host. Otherwise the checkpoints have such a table.
using PhaseOutputs = std::map<std::string, uint64_t>;

}  // namespace tidemark
