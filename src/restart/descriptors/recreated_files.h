// A rollback restores some removed files and all removed directories with new inodes, while the
// image of the snapshot has the old ones. See common/undo_record.h.
#pragma once

#include <string>

#include "common/undo_record.h"

namespace tidemark {

void set_undo_directory(const std::string& directory);
// Whether rollbacks have created `present` in place of `expected`, or of a copy of it.
bool is_recreated_file(InodeIdentity expected, InodeIdentity present);

}  // namespace tidemark
