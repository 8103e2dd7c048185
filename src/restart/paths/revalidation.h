// The client of a network file system caches names and attributes. That is coherent with the
// changes of its own host, but a restored rank continues the work of another one. So the rank
// revalidates each inode once, before it first depends on it. Async-signal-safe and thread-safe.
#pragma once

#include <sys/stat.h>

#include <string_view>

namespace tidemark {

// For a process that succeeds another one. All inodes need a revalidation again.
void start_revalidation();
bool is_revalidation_active();

// Like lstat(), after a revalidation of the inode if that is due. For a directory, this also drops
// the outdated entries. The result is zero for an absent path.
struct stat read_revalidated_status(const char* path);

// Revalidates what the resolution of `path` uses. See PathWalk for the parameters.
void revalidate_path(int directory, std::string_view path, bool follows_link = true);

}  // namespace tidemark
