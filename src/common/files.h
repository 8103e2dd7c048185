// Files and directories on local and shared file systems. The functions block, and throw
// std::system_error.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "common/posix.h"

namespace tidemark {

// Write all bytes to a blocking descriptor. `description` names it in errors.
void write_bytes(int descriptor, std::span<const std::byte> bytes, const std::string& description);
void write_text(int descriptor, std::string_view text, const std::string& description);

struct PublishOptions {
  // The umask applies to these permissions.
  mode_t mode = 0600;
  bool can_replace = true;
  // If true, the file and its directory entry survive a power loss.
  bool is_durable = false;
  // The path of the incomplete file, on the same file system. The default has a random suffix.
  std::filesystem::path temporary_path;
};

// Makes `path` appear atomically with the contents that `write_contents` writes. An error before
// that leaves no new file. Returns false, and changes nothing, if `path` exists and
// `options.can_replace` is false.
bool publish_file(const std::filesystem::path& path,
                  const std::function<void(int descriptor)>& write_contents,
                  const PublishOptions& options = {});
bool publish_file(const std::filesystem::path& path, std::string_view contents,
                  const PublishOptions& options = {});

// Makes the entries of a directory durable, which fsync() of the files themselves does not.
void sync_directory(const std::filesystem::path& path);

// Creates `path` and its missing ancestors, so that they survive a power loss. The umask applies to
// `mode`.
void create_durable_directories(const std::filesystem::path& path, mode_t mode = 0777);

// Whether `status` is that of a directory of this user, to which no other user can write.
bool is_private_directory(const struct stat& status);
// Creates a directory with mode 0700 unless it exists. An existing one must belong to this user,
// and no other user may have write access.
void create_private_directory(const std::filesystem::path& path);
// Does the same, and returns a descriptor of the directory that it has checked.
FileDescriptor open_private_directory(const std::filesystem::path& path);

// Opens a file for writing, or creates it with mode 0600. It refuses a symbolic link, and a file of
// another user, who could read what is written.
FileDescriptor open_own_file(const std::filesystem::path& path, int flags = 0);

// Lets the next lookups in a directory see what other NFS clients have created or removed there.
// Otherwise a cached result, also a negative one, stays in use for 30 to 60 s; see nfs(5). Never
// throws.
void revalidate_directory(const std::filesystem::path& path);

std::string get_host_name();

}  // namespace tidemark
