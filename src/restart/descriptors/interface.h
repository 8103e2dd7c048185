// The functions of the layer `descriptors` that the worker calls. The rules of call_log.h apply.
#pragma once

#include <string>
#include <vector>

namespace tidemark {

// Precedes prepare_images(), after which the library has descriptors from kFirstLibraryDescriptor.
// `channel_descriptors` is the list of kChannelVariable.
void track_initial_high_descriptors(const std::string& channel_descriptors);
// The first 65,536 absolute paths that the program has opened for writing or renamed a file to,
// since install_call_filter() or with a descriptor that a checkpoint has saved. Thread-safe.
std::vector<std::string> get_written_paths();
// Precedes a trial restore, which omits the files at or below `paths`. They must outlast it.
void set_restored_paths(const std::vector<std::string>& paths);
// Between these two, a restored process postpones the file locks that another process holds. The
// second waits for them.
void forbid_file_lock_waits();
void allow_file_lock_waits();

}  // namespace tidemark
