#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tidemark {

// Returns NAME=VALUE for each variable of a third-party library that a worker with `core_count`
// cores needs, unless the node's environment sets it.
std::vector<std::string> list_library_variables(uint32_t core_count);

}  // namespace tidemark
