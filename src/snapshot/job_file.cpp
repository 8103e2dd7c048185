#include "snapshot/job_file.h"

#include <fcntl.h>
#include <sys/statfs.h>

#include "common/file_systems.h"
#include "common/files.h"

namespace tidemark {

namespace fs = std::filesystem;

namespace {

FileDescriptor open_as_owner(const fs::path& path, int flags) {
  flags |= O_NOFOLLOW | O_CLOEXEC;
  const int descriptor = ::open(path.c_str(), flags);
  if (descriptor >= 0 || errno != EACCES)
    return FileDescriptor(check_system_call(descriptor, path));
  const fs::perms permissions = fs::status(path).permissions();
  fs::permissions(path, permissions | fs::perms::owner_read | fs::perms::owner_write);
  FileDescriptor file(::open(path.c_str(), flags));
  const int error = errno;
  fs::permissions(path, permissions);
  if (file.get() < 0) throw std::system_error(error, std::generic_category(), path);
  return file;
}

}  // namespace

JobFileKey JobFileKeyResolver::resolve_key(InodeIdentity identity, const fs::path& path) const {
  if (identity.inode == 0 || identity.birth_time_ns != 0) return {identity};
  const auto [device, is_new] = devices_.try_emplace(path.parent_path());
  if (is_new) device->second = find_ancestor_device(path.native(), ::stat);
  return {identity, device->second};
}

std::optional<struct statx> find_present_status(const fs::path& path) {
  revalidate_directory(path.parent_path());
  struct statx status {};
  const int result = ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC,
                             STATX_BASIC_STATS | STATX_BTIME, &status);
  if (result != 0 && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
  check_system_call(result, path);
  return status;
}

void bypass_page_cache(const FileDescriptor& file) {
  struct statfs file_system {};
  ::fstatfs(file.get(), &file_system);
  if (const int flag = get_cache_bypass_flag(file_system.f_type))
    ::fcntl(file.get(), F_SETFL, flag);
}

FileDescriptor open_job_file(const fs::path& path, int flags) {
  FileDescriptor file = open_as_owner(path, flags);
  bypass_page_cache(file);
  return file;
}

std::vector<std::byte> read_job_file(const FileDescriptor& file, FileRange range,
                                     const fs::path& path) {
  std::vector<std::byte> bytes(std::max<int64_t>(range.end - range.begin, 0));
  int64_t size = 0;
  for (ssize_t count = 1; count != 0 && size < std::ssize(bytes); size += count) {
    count = check_system_call(TEMP_FAILURE_RETRY(::pread(file.get(), bytes.data() + size,
                                                         bytes.size() - size, range.begin + size)),
                              path);
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace tidemark
