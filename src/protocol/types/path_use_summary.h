#pragma once

#include <set>

#include "protocol/types/path_uses.h"

namespace tidemark {

// Returns the uses that stand for one rank's `uses` in a job that resumes its process.
std::set<PathUse> summarize_path_uses(const std::set<PathUse>& uses);

}  // namespace tidemark
