#include "restart/descriptors/file_repair.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "common/file_systems.h"
#include "restart/descriptors/descriptor_helper.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/descriptors/lock_uses.h"
#include "restart/log/call.h"
#include "restart/log/log_state.h"

namespace tidemark {
namespace {

using ByteVector = std::vector<std::byte>;

// complete_append() searches this much data of other processes.
constexpr size_t kMaxSearchSize = size_t{64} << 20;

ByteVector gather_bytes(std::span<const iovec> segments, size_t size) {
  ByteVector bytes;
  for_each_segment(segments, size, [&](const std::byte* data, size_t part_size) {
    bytes.insert(bytes.end(), data, data + part_size);
  });
  return bytes;
}

int64_t get_file_size(int descriptor) {
  struct stat status {};
  call_kernel(SYS_fstat, descriptor, &status);
  return status.st_size;
}

long write_bytes(int descriptor, std::span<const std::byte> bytes, int64_t offset,
                 size_t* written_size) {
  while (!bytes.empty()) {
    const long result = call_kernel(offset < 0 ? SYS_write : SYS_pwrite64, descriptor, bytes.data(),
                                    bytes.size(), offset);
    if (result == -EAGAIN) {
      pollfd request{.fd = descriptor, .events = POLLOUT};
      call_kernel(SYS_poll, &request, 1, -1);
    }
    if (result == -EAGAIN || result == -EINTR) continue;
    if (result < 0) return result;
    if (written_size != nullptr) *written_size += result;
    bytes = bytes.subspan(result);
    if (offset >= 0) offset += result;
  }
  return 0;
}

// Counts the occurrences that do not overlap.
size_t count_matches(std::span<const std::byte> bytes, const ByteVector& pattern) {
  for (size_t count = 0;; ++count) {
    const void* match = ::memmem(bytes.data(), bytes.size(), pattern.data(), pattern.size());
    if (match == nullptr) return count;
    bytes = bytes.subspan(static_cast<const std::byte*>(match) - bytes.data() + pattern.size());
  }
}

// A lost part of a file is absent, or a hole.
bool has_only_lost_differences(const ByteVector& present, const ByteVector& expected) {
  for (size_t index = 0; index < std::min(present.size(), expected.size()); ++index) {
    if (present[index] != expected[index] && present[index] != std::byte{0}) return false;
  }
  return true;
}

}  // namespace

void create_parent_directories(const std::string& path) {
  // The modes of the earlier host's directories are unknown.
  for (size_t size = path.find('/', 1); size != std::string::npos; size = path.find('/', size + 1))
    call_kernel(SYS_mkdir, path.substr(0, size).c_str(), S_IRWXU);
}

bool is_readable(int descriptor) {
  const long flags = call_kernel(SYS_fcntl, descriptor, F_GETFL);
  return (flags & O_ACCMODE) != O_WRONLY && (flags & (O_DIRECT | O_PATH)) == 0;
}

long read_bytes(int descriptor, int64_t offset, size_t max_size, ByteVector& bytes) {
  bytes.resize(std::clamp<int64_t>(get_file_size(descriptor) - offset, 0, max_size));
  if (bytes.empty()) return 0;
  size_t size = 0;
  const auto read_from = [&](long reader) {
    long result = 1;
    while (size < bytes.size() && result > 0) {
      result = call_kernel(SYS_pread64, reader, &bytes[size], bytes.size() - size, offset + size);
      size += std::max(result, 0L);
    }
    return std::min(result, 0L);
  };
  struct statfs file_system {};
  call_kernel(SYS_fstatfs, descriptor, &file_system);
  const int bypass_flag = get_cache_bypass_flag(file_system.f_type);
  const bool can_read = is_readable(descriptor);
  const auto reopen_and_read = [&] {
    const long reader = open_new_description(descriptor, O_RDONLY | O_CLOEXEC | bypass_flag);
    // The file may have lost its read permission since the program opened it.
    if (reader < 0) return can_read ? read_from(descriptor) : reader;
    const long result = read_from(reader);
    call_kernel(SYS_close, reader);
    return result;
  };
  const long result = can_read && bypass_flag == 0 ? read_from(descriptor)
                      : has_taken_record_lock      ? run_with_copied_descriptors(reopen_and_read)
                                                   : reopen_and_read();
  bytes.resize(size);
  return result;
}

long write_segments(int descriptor, std::span<const iovec> segments, size_t size, int64_t offset,
                    size_t* written_size) {
  // Under O_APPEND, Linux ignores the offset even of pwrite().
  const long flags = offset < 0 ? 0 : call_kernel(SYS_fcntl, descriptor, F_GETFL);
  if ((flags & O_APPEND) != 0) call_kernel(SYS_fcntl, descriptor, F_SETFL, flags & ~O_APPEND);
  long result = 0;
  for_each_segment(segments, size, [&](const std::byte* data, size_t part_size) {
    if (result == 0) result = write_bytes(descriptor, {data, part_size}, offset, written_size);
    if (offset >= 0) offset += static_cast<int64_t>(part_size);
  });
  if ((flags & O_APPEND) != 0) call_kernel(SYS_fcntl, descriptor, F_SETFL, flags);
  return result;
}

bool has_other_bytes(int descriptor, std::span<const iovec> segments, size_t size, int64_t offset) {
  ByteVector present;
  return read_bytes(descriptor, offset, size, present) == 0 && !present.empty() &&
         !has_only_lost_differences(present, gather_bytes(segments, size));
}

bool has_equal_bytes(int descriptor, std::span<const iovec> segments, size_t size, int64_t offset) {
  ByteVector present;
  // An unreadable file may have them.
  return read_bytes(descriptor, offset, size, present) < 0 ||
         present == gather_bytes(segments, size);
}

long complete_append(int descriptor, std::span<const iovec> segments, size_t size, int64_t offset,
                     size_t& written_size) {
  if (size == 0) return 0;
  const ByteVector expected = gather_bytes(segments, size);
  ByteVector present;
  if (const long result = read_bytes(descriptor, offset, size + kMaxSearchSize, present);
      result < 0) {
    return result;
  }
  const size_t match_count = count_matches(present, expected);
  if (match_count == 1) return 0;
  if (match_count > 1) {
    fail_replay(FixedMessage(
        "other processes have appended the {} bytes of its last write to {} too, so the file does "
        "not show whether that write has happened",
        size, get_descriptor_path(descriptor).get_text()));
  }
  // An append at the end must stay one, because another process may append at the same time.
  if (present.size() < size && std::equal(present.begin(), present.end(), expected.begin())) {
    written_size += present.size();
    return write_bytes(descriptor, std::span(expected).subspan(present.size()), -1, &written_size);
  }
  if (has_only_lost_differences(present, expected)) {
    return write_segments(descriptor, segments, size, offset, &written_size);
  }
  return write_bytes(descriptor, expected, -1, &written_size);
}

}  // namespace tidemark
