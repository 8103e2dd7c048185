// Access to the job's own files, which other hosts may have changed. The functions block, and throw
// std::system_error.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <vector>

#include "common/posix.h"
#include "snapshot/range_set.h"

namespace tidemark {

inline constexpr int64_t kJobFileReadSize = int64_t{1} << 20;

// Uses no cached lookup or attribute, and follows no final link. Returns nothing for an absent
// path.
std::optional<struct statx> find_present_status(const std::filesystem::path& path);

// Also if the mode denies the owner that access, as it may for a file that was open before chmod().
FileDescriptor open_job_file(const std::filesystem::path& path, int flags);

// The result is shorter than `range` at the end of the file.
std::vector<std::byte> read_job_file(const FileDescriptor& file, FileRange range,
                                     const std::filesystem::path& path);

}  // namespace tidemark
