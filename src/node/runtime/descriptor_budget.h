#pragma once

#include <string>

#include "common/memory_budget.h"

namespace tidemark {

// Returns a warning if the busiest node of `job` may need more descriptors than this process may
// open after the failure of one machine, and otherwise an empty string.
std::string describe_descriptor_shortage(const JobShape& job);

}  // namespace tidemark
