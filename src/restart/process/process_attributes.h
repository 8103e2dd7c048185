// Attributes that only a process which continues the rank gets back: its process group, session,
// memory locks and MADV_WIPEONFORK. The image has the others.
#pragma once

#include <sys/resource.h>

#include <optional>
#include <string>

#include "restart/log/process_resource.h"

namespace tidemark {

// Precedes madvise() with MADV_WIPEONFORK. Thread-safe.
void record_wipe_advice();
// Precedes setrlimit(). Thread-safe.
void record_limit_change(int resource, const rlimit& limit);

ProcessResource& get_attribute_resource();

}  // namespace tidemark
