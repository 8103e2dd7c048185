// Attributes that only a process which continues the rank gets back: its process group, session,
// memory locks and MADV_WIPEONFORK. The image has the others.
#pragma once

#include <sys/resource.h>

#include <optional>
#include <string>

namespace tidemark {

// Precedes madvise() with MADV_WIPEONFORK. Thread-safe.
void note_wipe_advice();
// Precedes setrlimit(). Thread-safe.
void note_limit_change(int resource, const rlimit& limit);

// Call while the other threads are suspended. Returns why an attribute cannot be restored.
std::optional<std::string> save_process_attributes();
// Follows restore_mappings().
void restore_process_attributes();

}  // namespace tidemark
