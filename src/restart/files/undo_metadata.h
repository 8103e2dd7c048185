// Reads what an undo record stores about a path. The functions run inside a LibraryScope.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/undo_record.h"

namespace tidemark {

// Identifies a file or a directory within one process. A later file with the same inode number has
// another key if the file system has birth times, or is NFS.
struct FileKey {
  uint64_t device = 0;
  // On NFS, a hash of the file handle replaces the birth time. Other hosts get the same value.
  InodeIdentity identity;
  auto operator<=>(const FileKey&) const = default;
};

FileKey read_file_key(int descriptor);
// It does not follow a symbolic link.
FileKey read_file_key(const std::string& path);
bool is_empty_directory(const std::string& path);
// Omits those that cannot be read.
std::map<std::string, std::string> read_extended_attributes(const std::string& path);
// Sets `record.checksums` for the first `record.file_size` bytes, unless the file is unreadable.
// Returns 0 or a negated error number.
long compute_file_checksums(int descriptor, UndoRecord& record);
// Returns UndoRecord::name_checksums for the directory at `path`.
std::vector<uint64_t> compute_name_checksums(const std::string& path);

}  // namespace tidemark
