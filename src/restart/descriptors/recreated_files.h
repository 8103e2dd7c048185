// A rollback restores some removed files and all removed directories with new inodes, while the
// image of the snapshot has the old ones. See common/undo_record.h.
#pragma once

#include <string>

#include "common/undo_record.h"

namespace tidemark {

void set_undo_directory(const std::string& directory);
// Whether rollbacks have created `present` in place of `expected`, or of a copy of it.
bool is_recreated_file(InodeIdentity expected, InodeIdentity present);
// Whether the file of `path` may be absent until the rollback; see set_restored_paths().
bool is_restored_path(const std::string& path);

}  // namespace tidemark
