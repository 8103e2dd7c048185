// Attributes that only a process which continues the rank gets back: its process group, session,
// memory locks and the flags of madvise(). The image has the others.
#pragma once

#include <sys/resource.h>

#include <optional>
#include <string>

#include "restart/log/process_resource.h"

namespace tidemark {

// Precedes and follows madvise() with StateRule::mapping_flag. Thread-safe.
void record_memory_advice();
// Precedes setrlimit(). Thread-safe.
void record_limit_change(int resource, const rlimit& limit);

ProcessResource& get_attribute_resource();

}  // namespace tidemark
