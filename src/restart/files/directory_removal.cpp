#include "restart/files/directory_removal.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>

#include <array>

#include "restart/descriptors/descriptor_table.h"
#include "restart/files/undo_journal.h"

namespace tidemark {
namespace {

// For 120 s. A paused node keeps its lock and its files.
constexpr int kMaxAttemptCount = 2400;
constexpr timespec kRetryInterval{0, 50'000'000};

bool has_visible_entry(const Call& call) {
  const long directory =
      call_kernel(SYS_openat, call.get_directory(), call.get_path(), O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, sizeof(dirent64)> buffer{};
  bool is_found = directory < 0;
  while (!is_found) {
    const long size = call_kernel(SYS_getdents64, directory, buffer.data(), buffer.size());
    if (size <= 0) break;
    for (long offset = 0; offset < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      const std::string_view name = entry->d_name;
      is_found = is_found || (name != "." && name != ".." && !is_unlinked_nfs_path(name));
      offset += entry->d_reclen;
    }
  }
  call_kernel(SYS_close, directory);
  return is_found;
}

}  // namespace

long execute_despite_file_readers(const Call& call) {
  long result = call.execute_call();
  if (result != -ENOTEMPTY || get_undo_directory() == nullptr || has_visible_entry(call))
    return result;
  const long journal = call_kernel(SYS_open, get_undo_directory(), O_DIRECTORY | O_CLOEXEC);
  for (int attempt_count = 0; result == -ENOTEMPTY && attempt_count < kMaxAttemptCount;
       ++attempt_count) {
    const bool has_reader = call_kernel(SYS_flock, journal, LOCK_EX | LOCK_NB) == -EWOULDBLOCK;
    call_kernel(SYS_flock, journal, LOCK_UN);
    if (has_reader) call_kernel(SYS_nanosleep, &kRetryInterval, nullptr);
    result = call.execute_call();
    if (!has_reader) break;
  }
  call_kernel(SYS_close, journal);
  return result;
}

}  // namespace tidemark
