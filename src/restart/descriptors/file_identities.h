// A restore rebuilds an unlinked file with another inode, and the file system reuses the first one.
// Programs such as libgfortran tell their open files apart by st_dev and st_ino. So the rebuilt
// file keeps reporting its first identity, and no later file reports that. The same holds for
// another host's copy of an open file.
#pragma once

#include "restart/descriptors/descriptor_table.h"

namespace tidemark {

// Converts the kernel's identity of a file to the one that the program sees. Thread-safe.
FileIdentity translate_identity(FileIdentity identity);
// The file at `descriptor` replaces the one that the program knows as `identity`.
void assign_program_identity(int descriptor, FileIdentity identity);
// Likewise for a file with a name. It keeps `identity` after close(), because the program can open
// it again.
void assign_copy_identity(int descriptor, FileIdentity identity);
// Precedes the restore of the descriptors.
void clear_copy_identities();
// Follows the replay. Withholds the assigned identities that are still open from all other files.
void reserve_assigned_identities();

}  // namespace tidemark
