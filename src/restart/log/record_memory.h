// The memory for the call records of a replay.
#pragma once

#include "common/posix.h"

namespace tidemark {

// Returns a writable mapping of `size_bytes`, which is not 0. Throws std::system_error.
using RecordMapper = Mapping (*)(size_t size_bytes);

inline Mapping map_anonymous_memory(size_t size_bytes) {
  return {size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS};
}

}  // namespace tidemark
