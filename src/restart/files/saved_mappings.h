// The program's mappings of data files. An image restores them as anonymous memory, which would not
// show later writes to the file, and which MADV_DONTNEED would clear.
#pragma once

#include <optional>
#include <string>

#include "restart/log/process_resource.h"

namespace tidemark {

// Tells who could change the file at `path`, if that is mapped, after the removal of its name.
std::optional<std::string> find_mapping_writer(const std::string& path);
// Precedes mmap() with MAP_SHARED, which can reuse an address and an inode number. Thread-safe.
void record_shared_mapping();
// Notes an unlogged input if the checkpoint has found one, because its file can change.
void record_saved_mappings();

ProcessResource& get_mapping_resource();

}  // namespace tidemark
