// An input on a host's own disk that has changed since the program's start may be a copy that each
// host has, or a scratch file. Only its contents show whether another host's file can replace it.
#pragma once

#include "restart/calls/file_location.h"

namespace tidemark {

// Sets `location.contents_hash` if `descriptor` is open on such an input. For `is_recorded`, see
// store_local_file().
void add_input_hash(int descriptor, FileLocation& location, bool is_recorded);
// Whether a restore has accepted the file of `descriptor` by its hash, and it has changed since.
// Thread-safe.
bool is_input_copy_changed(int descriptor);
// Precedes a write. The replay fails if a restore has accepted the file by its hash, because that
// may be another rank's scratch file. Thread-safe.
void check_input_copy_write(int descriptor);

}  // namespace tidemark
