// The file of a standard stream that a wrapper has redirected to a host's own disk. A checkpoint
// has its contents, and a restore writes them only into the rank's own file or into a new one.
#pragma once

#include "restart/descriptors/saved_descriptors.h"

namespace tidemark {

// Returns a descriptor or a negative error number. It creates the file if this host lacks it. If
// another file has its path, the new one gets a suffix, and the result is unverified.
long open_stream_file(const SavedDescriptor& saved);
// For a trial. The replay fails if another file has the path.
void check_stream_file(const SavedDescriptor& saved);

}  // namespace tidemark
