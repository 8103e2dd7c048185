#include "snapshot/file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/files.h"

namespace tidemark {
namespace {

// File systems report a bad sector or a checksum mismatch with these three codes.
void check_media_error(ssize_t result, const std::string& path) {
  if (result >= 0 || (errno != EIO && errno != EBADMSG && errno != EUCLEAN)) return;
  const std::string reason = std::generic_category().message(errno);
  throw DamagedSnapshot(path + " is unreadable: " + reason);
}

}  // namespace

File::File(const std::filesystem::path& path, int flags, mode_t mode)
    : path_(path), descriptor_(::open(path.c_str(), flags | O_CLOEXEC, mode)) {
  if (descriptor_.get() < 0 && errno == ENOENT && flags == O_RDONLY) {
    throw DamagedSnapshot(path_ + " is missing");
  }
  if (flags == O_RDONLY) check_media_error(descriptor_.get(), path_);
  check_system_call(descriptor_.get(), path_);
}

File::File(const FileDescriptor& descriptor, const std::filesystem::path& path)
    : path_(path),
      descriptor_(check_system_call(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0), path_)) {}

uint64_t File::get_size() const {
  struct stat status {};
  check_system_call(::fstat(descriptor_.get(), &status), path_);
  return status.st_size;
}

void File::read_bytes(uint64_t offset, std::span<std::byte> target) const {
  while (!target.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        ::pread(descriptor_.get(), target.data(), target.size(), static_cast<off_t>(offset)));
    check_media_error(size, path_);
    if (check_system_call(size, path_) == 0) throw DamagedSnapshot(path_ + " is truncated");
    offset += size;
    target = target.subspan(size);
  }
}

void File::append_bytes(std::span<const std::byte> source) const {
  write_bytes(descriptor_.get(), source, path_);
}

void File::write_at(uint64_t offset, std::span<const std::byte> source) const {
  check_system_call(::lseek(descriptor_.get(), static_cast<off_t>(offset), SEEK_SET), path_);
  append_bytes(source);
}

void File::sync_to_disk() const { check_system_call(::fsync(descriptor_.get()), path_); }

}  // namespace tidemark
