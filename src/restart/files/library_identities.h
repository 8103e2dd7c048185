// The dynamic loader returns a loaded library for any file that has its st_dev and st_ino. After a
// restore those numbers can belong to another file: the library is a copy that keeps no inode
// allocated, and another host numbers its own disk. So the loader of a restored process gets a
// unique st_dev for each file that it has not examined before.
#pragma once

#include "restart/log/call.h"

namespace tidemark {

// Precedes the call filter.
void record_loaded_libraries();

// These follow a successful trapped call, and act only on the loader's status of a regular file.
// The loader's lock serializes them.
// For a live call in a restored process. It changes the call's result.
void translate_library_identity(const Call& call);
// For a live or replayed call.
void record_library_identity(const Call& call);

}  // namespace tidemark
