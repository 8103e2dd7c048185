#include "worker/restart/setup_appends.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <span>
#include <string_view>

#include "channel/setup_append.h"
#include "interpose/system_calls.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct AppendedFile {
  int descriptor = 0;
  uint64_t initial_size = 0;
  decltype(SetupAppendRecord::written_path) path{};
  // It is stored last.
  std::atomic<uint64_t> file_id = 0;
  std::atomic<bool> is_reopened = false;
};

constinit std::array<AppendedFile, 64> files{};
constinit std::atomic<size_t> file_count = 0;

// The result has no `file_id` unless `descriptor` is a regular file.
SetupAppendRecord describe_file(int descriptor) {
  struct statx status {};
  call_kernel(SYS_statx, descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status);
  if (!S_ISREG(status.stx_mode)) return {};
  // Files on the hosts' own disks may have equal inode numbers.
  return {status.stx_ino ^ uint64_t{status.stx_btime.tv_nsec} << 32, status.stx_size};
}

void send_record(const SetupAppendRecord& record) {
  const char* const value = std::getenv(kSetupPipeVariable);
  std::string_view words = value == nullptr ? "" : value;
  std::array<char, 64> path{};
  take_word(words).copy(path.data(), path.size() - 1);
  // Under another user or in another PID namespace, the pipe is unreachable.
  struct stat status {};
  if (call_kernel(SYS_newfstatat, AT_FDCWD, path.data(), &status, 0) != 0 ||
      !S_ISFIFO(status.st_mode) || status.st_ino != parse_integer<ino_t>(take_word(words))) {
    return;
  }
  // With its own read end, the write causes no SIGPIPE.
  const long pipe = call_kernel(SYS_openat, AT_FDCWD, path.data(), O_RDWR | O_NONBLOCK | O_CLOEXEC);
  call_kernel(SYS_write, pipe, &record, sizeof record);
  call_kernel(SYS_close, pipe);
}

// Any thread may call it, also in a signal handler.
void track_append(int descriptor) {
  const SetupAppendRecord record = describe_file(descriptor);
  if (record.file_id == 0) return;
  for (AppendedFile& file : files) {
    if (file.file_id == record.file_id) return file.is_reopened.store(true);
  }
  const size_t index = file_count++;
  if (index >= files.size()) return;
  AppendedFile& file = files[index];
  file.descriptor = descriptor;
  file.initial_size = record.initial_size;
  std::array<char, 32> link{};
  fmt::format_to_n(link.data(), link.size() - 1, "/proc/self/fd/{}", descriptor);
  call_kernel(SYS_readlinkat, AT_FDCWD, link.data(), file.path.data(), file.path.size() - 1);
  file.file_id = record.file_id;
  send_record(record);
}

}  // namespace

void begin_append_tracking() { set_append_observer(track_append); }

void end_append_tracking() {
  set_append_observer(nullptr);
  for (const AppendedFile& file :
       std::span(files).first(std::min(file_count.load(), files.size()))) {
    if (file.file_id == 0) continue;
    // Other ranks may change the size, but not the offset. Streams seek to the end at their open.
    const auto offset = static_cast<uint64_t>(call_kernel(SYS_lseek, file.descriptor, 0, SEEK_CUR));
    const bool is_unwritten = !file.is_reopened &&
                              describe_file(file.descriptor).file_id == file.file_id &&
                              offset <= file.initial_size;
    if (!is_unwritten) send_record({file.file_id, file.initial_size, file.path});
  }
}

}  // namespace tidemark
