// The application's descriptors in a checkpoint, and their recreation in a restored process.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/log/process_resource.h"

namespace tidemark {

// The image has the contents of files that have no name, up to this size in all.
constexpr int64_t kMaxSavedContentsSize = int64_t{1} << 30;

struct SavedDescriptor {
  int descriptor = -1;
  // An earlier descriptor with the same open file description.
  int original = -1;
  // An earlier descriptor of the same unlinked file, which has the `contents`.
  int contents_descriptor = -1;
  int stream = -1;
  int flags = 0;
  int descriptor_flags = 0;
  int64_t offset = 0;
  bool is_unlinked = false;
  // The process has inherited it by accident, as far as the call log can tell, or its file system
  // has ended.
  bool is_unused = false;
  CopyState copy_state = CopyState::exact;
  FileLocation location;
  std::optional<Bytes> contents;
  // Of an unlinked file; see hash_nfs_handle().
  uint64_t nfs_handle_hash = 0;

  TIDEMARK_FIELDS(descriptor, original, contents_descriptor, stream, flags, descriptor_flags,
                  offset, is_unlinked, is_unused, copy_state, location, contents, nfs_handle_hash)
};

// Describes open `descriptors`, without the contents of their files.
std::vector<SavedDescriptor> describe_descriptors(const std::vector<int>& descriptors);
// Marks the descriptors of one file as unlinked, and adds its contents. Returns why that is not
// possible. If `may_be_shared`, it looks for other processes that have the file open.
std::optional<std::string> save_unlinked_file(const std::vector<SavedDescriptor*>& descriptors,
                                              bool may_be_shared);
// Returns another process of this host that has the file open, if it or this process can write to
// the file. Otherwise returns 0.
int find_sharing_process(int descriptor, bool is_written);
// Requires the descriptors that `saved` refers to. For `is_needed`, see reopen_file().
void restore_descriptor(const SavedDescriptor& saved, bool is_needed);

// Syncs the open files.
void sync_open_files();

// Renumbers `source`. Of `flags`, only O_CLOEXEC counts.
void move_descriptor(long source, int target, int flags);

// A descriptor of the restored process's standard stream, until close_stream_copies().
int get_stream_copy(int stream);
void close_stream_copies();

// Opens the file at `descriptor`; see open_located_file(). Unless `is_needed`, the log closes the
// descriptor, and the file is opened only for reading. One that is not opened gets a placeholder.
void reopen_file(const FileLocation& location, const char* program_path, int flags, bool is_needed,
                 int descriptor);
// `descriptor` is open on the rebuilt file of scratch_directory.h that `location` describes.
void adopt_scratch_file(const FileLocation& location, int descriptor);
// Opens an empty file without a name at `descriptor`. `location` describes its predecessor.
void recreate_unlinked_file(const FileLocation& location, int flags, int descriptor);

// Follows each grant, on any thread.
void invalidate_shared_copies();
// Precedes a live use of the file's contents or status. The replay fails if it is an outdated copy.
void check_copy_valid(int descriptor);
// Precedes a live call on `descriptor`. The replay fails if that is the placeholder of a missing
// file.
void check_descriptor_restored(int descriptor);
// Likewise for all files that are open for writing, at the end of the log. Until then, a record can
// still supply a file.
void check_outputs_restored();

// In a trial, its restore only checks that the files can be opened.
// Whether the process has had the file at `descriptor` since its start.
bool is_inherited(int descriptor);

ProcessResource& get_descriptor_resource();

}  // namespace tidemark
