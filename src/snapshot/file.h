#pragma once

#include <filesystem>
#include <span>
#include <stdexcept>

#include "common/posix.h"

namespace tidemark {

// A piece of a snapshot is missing, truncated, corrupt or unreadable. Another generation may be
// intact, which is unlikely after an error such as EACCES or EMFILE.
struct DamagedSnapshot : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A file of a snapshot. Errors name the path: DamagedSnapshot for data that is absent or that
// the medium cannot supply, otherwise
// std::system_error.
class File {
 public:
  // `flags` and `mode` as for open(). A snapshot is all of a job's memory, so it is private.
  File(const std::filesystem::path& path, int flags, mode_t mode = 0600);
  // Duplicates `descriptor`. `path` is for messages.
  File(const FileDescriptor& descriptor, const std::filesystem::path& path);

  uint64_t get_size() const;
  void read_bytes(uint64_t offset, std::span<std::byte> target) const;
  void append_bytes(std::span<const std::byte> source) const;
  void write_at(uint64_t offset, std::span<const std::byte> source) const;
  void sync_to_disk() const;

 private:
  std::string path_;
  FileDescriptor descriptor_;
};

}  // namespace tidemark
