#include "restart/files/output_copy.h"

#include <fcntl.h>

#include <array>
#include <cstring>

#include "restart/descriptors/file_location.h"
#include "restart/descriptors/file_locks.h"
#include "restart/descriptors/file_repair.h"
#include "restart/log/call.h"

namespace tidemark {
namespace {

constexpr int64_t kMaxTotalSize = int64_t{32} << 20;
// Each valid copy counts as this much larger, which bounds the calls of a checkpoint.
constexpr int64_t kEntrySize = 4096;
// Some file systems have whole seconds.
constexpr int64_t kTimestampPeriodNs = 1'000'000'000;

constinit int64_t total_size = 0;

// Closing any other kind of descriptor would release the program's record locks.
class PathHandle {
 public:
  explicit PathHandle(const std::string& path)
      : descriptor_(static_cast<int>(
            call_kernel(SYS_open, path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC))) {
    call_kernel(SYS_fstat, descriptor_, &status_);
  }
  PathHandle(const PathHandle&) = delete;
  PathHandle& operator=(const PathHandle&) = delete;
  ~PathHandle() { call_kernel(SYS_close, descriptor_); }

  int get_descriptor() const { return descriptor_; }
  const struct stat& get_status() const { return status_; }

 private:
  int descriptor_;
  struct stat status_ {};
};

bool sync_directory(const std::string& path) {
  const long directory = call_kernel(SYS_open, path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const bool is_synced = call_kernel(SYS_fsync, directory) == 0;
  call_kernel(SYS_close, directory);
  return is_synced;
}

}  // namespace

void OutputCopy::read_file(const std::string& path) {
  const int64_t read_time_ns = read_file_clock_ns();
  const PathHandle file(path);
  const struct stat& status = file.get_status();
  // A write through another name of the file would not reach this copy.
  if (!S_ISREG(status.st_mode) || status.st_nlink != 1) return invalidate_contents();
  const int64_t change_time_ns = get_change_time_ns(status);
  if (is_valid_ && identity_ == get_identity(status) && change_time_ns_ == change_time_ns &&
      get_size() == status.st_size) {
    return;
  }
  reset_contents(status.st_mode);
  resize_contents(status.st_size);
  if (!is_valid_) return;
  if (has_process_lock(file.get_descriptor()) ||
      read_bytes(file.get_descriptor(), 0, status.st_size, bytes_) < 0 ||
      get_size() != status.st_size) {
    total_size += get_size() - status.st_size;
    return invalidate_contents();
  }
  identity_ = get_identity(status);
  modification_time_ = status.st_mtim;
  if (change_time_ns + kTimestampPeriodNs < read_time_ns) change_time_ns_ = change_time_ns;
}

bool OutputCopy::create_file(const std::string& path) const {
  create_parent_directories(path);
  const iovec segment{const_cast<std::byte*>(bytes_.data()), bytes_.size()};
  const auto descriptor = static_cast<int>(
      call_kernel(SYS_open, path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions_));
  if (descriptor < 0) {
    const PathHandle file(path);
    std::vector<std::byte> bytes;
    return S_ISREG(file.get_status().st_mode) && file.get_status().st_size == get_size() &&
           read_bytes(file.get_descriptor(), 0, bytes_.size(), bytes) == 0 && bytes == bytes_;
  }
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, modification_time_};
  const bool is_written = write_segments(descriptor, {&segment, 1}, bytes_.size(), 0) == 0 &&
                          call_kernel(SYS_fchmod, descriptor, permissions_) == 0 &&
                          call_kernel(SYS_utimensat, descriptor, 0, times.data(), 0) == 0 &&
                          call_kernel(SYS_fsync, descriptor) == 0;
  call_kernel(SYS_close, descriptor);
  if (!is_written) call_kernel(SYS_unlink, path.c_str());
  return is_written && sync_directory(path.substr(0, path.rfind('/') + 1));
}

void OutputCopy::reset_contents(mode_t permissions) {
  invalidate_contents();
  if (total_size + kEntrySize > kMaxTotalSize) return;
  total_size += kEntrySize;
  is_valid_ = true;
  set_permissions(permissions);
  modification_time_.tv_nsec = UTIME_NOW;
}

void OutputCopy::resize_contents(int64_t size) {
  if (!is_valid_) return;
  if (size - get_size() > kMaxTotalSize - total_size) return invalidate_contents();
  total_size += size - get_size();
  bytes_.resize(size);
  modification_time_.tv_nsec = UTIME_NOW;
}

void OutputCopy::write_contents(std::span<const iovec> segments, size_t size, int64_t offset) {
  if (offset < 0) invalidate_contents();
  if (size != 0) resize_contents(std::max(get_size(), offset + static_cast<int64_t>(size)));
  if (!is_valid_) return;
  change_time_ns_ = 0;
  for_each_segment(segments, size, [&](const std::byte* data, size_t part_size) {
    std::memcpy(&bytes_[offset], data, part_size);
    offset += static_cast<int64_t>(part_size);
  });
}

void OutputCopy::set_modification_time(timespec time) {
  if (time.tv_nsec != UTIME_OMIT) modification_time_ = time;
}

void OutputCopy::invalidate_contents() {
  if (std::exchange(is_valid_, false)) total_size -= kEntrySize + get_size();
  bytes_ = std::vector<std::byte>();
  identity_ = {};
  change_time_ns_ = 0;
}

}  // namespace tidemark
