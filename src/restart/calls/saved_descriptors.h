// The application's descriptors in a checkpoint, and their recreation in a restored process.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tidemark {

// Syncs the open files.
void sync_open_files();
// Returns why the descriptors cannot be saved.
std::optional<std::string> save_descriptors();
// Frees the saved contents of files, once the image has them.
void discard_saved_descriptors();
// Requires the loaded records, which tell the files that must not be touched.
void restore_descriptors();

// Renumbers `source`. Of `flags`, only O_CLOEXEC counts.
void move_descriptor(long source, int target, int flags);

// A descriptor of the restored process's standard stream, until close_stream_copies().
int get_stream_copy(int stream);
void close_stream_copies();

// The file that a record or a checkpoint expects at a path.
struct ExpectedFile {
  int directory = 0;
  const char* path = nullptr;
  int flags = 0;
  uint64_t inode = 0;
  bool is_host_local = false;
  // Otherwise the log closes the file, and its path may name a later file by now.
  bool is_needed = false;
};

// Opens `file` at `descriptor` without creating or truncating it, or else /dev/null if it is not
// needed. Otherwise the replay fails.
void reopen_file(const ExpectedFile& file, int descriptor);
// Opens an empty file without a name at `descriptor`. `path` was the name of its predecessor.
void recreate_unlinked_file(const char* path, int flags, int descriptor);

}  // namespace tidemark
