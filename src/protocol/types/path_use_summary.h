#pragma once

#include <set>

#include "protocol/types/path_uses.h"

namespace tidemark {

// Returns the uses that stand for one rank's `uses` in a job that resumes its process from the
// snapshot of `barrier_count`.
std::set<PathUse> summarize_path_uses(std::set<PathUse> uses, uint64_t barrier_count);

}  // namespace tidemark
