// A restore rebuilds an unlinked file with another inode, and the file system reuses the first one.
// Programs such as libgfortran tell their open files apart by st_dev and st_ino. So the rebuilt
// file keeps reporting its first identity, and no later file reports that.
#pragma once

#include "restart/calls/descriptor_table.h"

namespace tidemark {

// Converts the kernel's identity of a file to the one that the program sees. Thread-safe.
FileIdentity translate_identity(FileIdentity identity);
// The file at `descriptor` replaces the one that the program knows as `identity`.
void assign_program_identity(int descriptor, FileIdentity identity);
// Follows the replay. Withholds the assigned identities that are still open from all other files.
void reserve_assigned_identities();

}  // namespace tidemark
