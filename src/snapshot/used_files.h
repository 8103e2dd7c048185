#pragma once

#include <map>

#include "snapshot/undo_directory.h"

namespace tidemark {

// Stores a rank's SnapshotCut::used_paths for list_used_files().
void store_used_paths(const UndoDirectory& journal, uint64_t barrier_count, Rank rank,
                      const std::string& used_paths);

// The paths without symbolic links that the ranks of `images` have opened or named, apart from the
// system's own files, and the links on the way to them. A directory that they have renamed stands
// for its files. It blocks, and throws std::exception.
std::map<std::string, FileUse> list_used_files(const UndoDirectory& journal, uint64_t barrier_count,
                                               const ImageSet& images);

// It decides by the deepest existing ancestor if `path` is missing.
bool is_host_local_path(std::filesystem::path path);

}  // namespace tidemark
