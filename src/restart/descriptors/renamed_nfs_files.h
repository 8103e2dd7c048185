// An NFS client renames an open file to .nfsNUMBER instead of removing it, and removes that name at
// the last close. A failed host never does, so the rank's successor must.
#pragma once

#include <cstdint>

#include "restart/descriptors/file_location.h"

namespace tidemark {

// Unlike an inode number, a file handle is not reused. Returns 0 unless the file is on NFS.
uint64_t hash_nfs_handle(int descriptor);

// Removes that name of the unlinked file at `location`, whose handle has `handle_hash`.
void remove_renamed_nfs_file(const FileLocation& location, uint64_t handle_hash);

}  // namespace tidemark
