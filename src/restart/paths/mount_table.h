#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tidemark {

// Whether `path` is `directory` or below it. Neither ends with a slash, unless it is "/".
bool is_within_directory(std::string_view path, std::string_view directory);

// Whether each mount of the file system of `descriptor` may number the inodes itself. `type` is
// its statfs::f_type. Async-signal-safe.
bool has_inode_numbers_per_mount(int descriptor, long type, uint64_t inode);

// It is zero for an invalid descriptor. statx() reports it only since Linux 5.8. Async-signal-safe.
unsigned long read_mount_id(int descriptor);

// The mounts of one host at one moment.
class MountTable {
 public:
  struct Mount {
    std::string path;
    // An automounter's directory counts too.
    bool may_be_shared = false;
    // No other mount gets it while a descriptor refers to this one.
    unsigned long mount_id = 0;
  };

  // `text` has the format of /proc/self/mountinfo.
  explicit MountTable(std::string_view text);

  // Returns the mount that contains the resolved `path`. These two do not allocate.
  const Mount& find_mount(std::string_view path) const;
  bool has_shared_mount_within(std::string_view directory) const;
  // Returns null if the table lacks it.
  const Mount* find_mount_by_id(unsigned long mount_id) const;

 private:
  std::vector<Mount> mounts_;
};

}  // namespace tidemark
