// An NFS client renames an open file to .nfsNUMBER instead of removing it, and removes that name at
// the last close. A failed host never does, so the rank's successor must.
#pragma once

#include <cstdint>

#include "restart/descriptors/file_location.h"

namespace tidemark {

// Unlike an inode number, a file handle is not reused. Returns 0 unless the file is on NFS.
uint64_t hash_nfs_handle(int descriptor);

// For a rebuilt unlinked file, whose original had `handle_hash`. Its name stays while the rank has
// it open, because another host may be reading it.
void adopt_renamed_nfs_file(const FileLocation& location, uint64_t handle_hash);
// Precedes each logged call. Only the recorded thread may call these two.
void remove_closed_nfs_files();

}  // namespace tidemark
