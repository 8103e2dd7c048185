// The program's mappings of data files. An image restores them as anonymous memory, which would not
// show later writes to the file, and which MADV_DONTNEED would clear.
#pragma once

#include <optional>
#include <string>

namespace tidemark {

// Call while the other threads are suspended. Returns why a mapping cannot be restored.
std::optional<std::string> save_mappings();
// Tells who could change the file at `path`, if that is mapped, after the removal of its name.
std::optional<std::string> find_mapping_writer(const std::string& path);
// Precedes mmap() with MAP_SHARED, which can reuse an address and an inode number. Thread-safe.
void note_shared_mapping();
// Notes an unlogged input if save_mappings() has found one, because its file can change.
void note_saved_mappings();
// Maps the files again. Follows restore_descriptors().
void restore_mappings();

}  // namespace tidemark
