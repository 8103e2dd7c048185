// Access to the job's own files, which other hosts may have changed. The functions block, and throw
// std::system_error.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "common/posix.h"
#include "common/undo_record.h"
#include "snapshot/range_set.h"

namespace tidemark {

inline constexpr int64_t kJobFileReadSize = int64_t{1} << 20;

// Without birth times, files on different file systems may have one InodeIdentity.
struct JobFileKey {
  InodeIdentity identity;
  // This host's number of the file system. It is zero if `identity` has a birth time, or if the
  // path is unknown.
  uint64_t device = 0;
  auto operator<=>(const JobFileKey&) const = default;
};

inline bool is_same_job_file(const JobFileKey& first, const JobFileKey& second) {
  return is_same_identity(first.identity, second.identity) &&
         (first.device == second.device || first.device == 0 || second.device == 0);
}

// The hosts share no name of a file system, so the reader of a journal derives it from each path.
class JobFileKeyResolver {
 public:
  // `path` is any name that the file has had. No rename or link leaves a file system.
  JobFileKey resolve_key(InodeIdentity identity, const std::filesystem::path& path) const;

 private:
  // By directory.
  mutable std::map<std::string, uint64_t> devices_;
};

// Uses no cached lookup or attribute, and follows no final link. Returns nothing for an absent
// path.
std::optional<struct statx> find_present_status(const std::filesystem::path& path);

// See get_cache_bypass_flag(). It ignores a directory or an invalid descriptor.
void bypass_page_cache(const FileDescriptor& file);

// Also if the mode denies the owner that access, as it may for a file that was open before chmod().
FileDescriptor open_job_file(const std::filesystem::path& path, int flags);

// The result is shorter than `range` at the end of the file.
std::vector<std::byte> read_job_file(const FileDescriptor& file, FileRange range,
                                     const std::filesystem::path& path);

}  // namespace tidemark
