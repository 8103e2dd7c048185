#include "node/checkpoints/stored_file.h"

#include <fmt/format.h>

#include "channel/unnamed_file.h"
#include "common/files.h"

namespace tidemark {
namespace {

// Only a failure reads these files, so they should not displace the program's in the page cache.
constexpr uint64_t kMaxCachedBytes = uint64_t{32} << 20;

}  // namespace

void StoredFile::write_at(uint64_t offset, const Bytes& bytes, const std::string& directory) {
  check_file_size_limit(offset + bytes.size());
  check_system_call(::lseek(descriptor.get(), static_cast<off_t>(offset), SEEK_SET), "lseek");
  write_bytes(descriptor.get(), bytes.get_view(), "a file in " + directory);
  limit_cache(bytes.size());
}

Bytes StoredFile::read_at(uint64_t offset, size_t size) {
  limit_cache(size);
  return read_cached(offset, size);
}

Bytes StoredFile::read_cached(uint64_t offset, size_t size) const {
  return Bytes::create(size, [&](std::span<std::byte> target) {
    const ssize_t read_size = check_system_call(
        ::pread(descriptor.get(), target.data(), size, static_cast<off_t>(offset)),
        "reading the checkpoint");
    if (static_cast<size_t>(read_size) != size)
      throw std::runtime_error("the checkpoint is truncated");
  });
}

void StoredFile::limit_cache(size_t accessed_size) {
  cached_bytes += accessed_size;
  if (cached_bytes < kMaxCachedBytes) return;
  cached_bytes = 0;
  ::posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
}

FileDescriptor StoredFile::open_again(int access_mode) const {
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor.get());
  return FileDescriptor(
      check_system_call(::open(path.c_str(), access_mode | O_CLOEXEC), "opening the checkpoint"));
}

}  // namespace tidemark
