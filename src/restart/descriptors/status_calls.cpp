#include "restart/descriptors/status_calls.h"

#include <fcntl.h>
#include <sys/sysmacros.h>

#include <cstdint>

namespace tidemark {

bool is_status_call(const Call& call) {
  return call.number == SYS_stat || call.number == SYS_lstat || call.number == SYS_fstat ||
         call.number == SYS_newfstatat || call.number == SYS_statx;
}

struct stat read_call_status(const Call& call) {
  const void* const buffer = call.get_segments().front().iov_base;
  if (call.number != SYS_statx) return *static_cast<const struct stat*>(buffer);
  const auto& result = *static_cast<const struct statx*>(buffer);
  const auto convert_time = [](const statx_timestamp& time) {
    return timespec{time.tv_sec, time.tv_nsec};
  };
  struct stat status {};
  status.st_blksize = result.stx_blksize;
  status.st_nlink = result.stx_nlink;
  status.st_uid = result.stx_uid;
  status.st_gid = result.stx_gid;
  status.st_mode = result.stx_mode;
  status.st_size = static_cast<off_t>(result.stx_size);
  status.st_blocks = static_cast<blkcnt_t>(result.stx_blocks);
  status.st_atim = convert_time(result.stx_atime);
  status.st_mtim = convert_time(result.stx_mtime);
  status.st_ctim = convert_time(result.stx_ctime);
  return status;
}

void write_call_status(const Call& call, struct stat status, bool keeps_identity) {
  void* const buffer = call.get_segments().front().iov_base;
  if (call.number != SYS_statx) {
    auto& result = *static_cast<struct stat*>(buffer);
    if (keeps_identity) {
      status.st_dev = result.st_dev;
      status.st_ino = result.st_ino;
    }
    result = status;
    return;
  }
  auto& result = *static_cast<struct statx*>(buffer);
  if (!keeps_identity) {
    result = {};
    result.stx_ino = status.st_ino;
    result.stx_dev_major = major(status.st_dev);
    result.stx_dev_minor = minor(status.st_dev);
  }
  const auto convert_time = [](const timespec& time) {
    return statx_timestamp{time.tv_sec, static_cast<uint32_t>(time.tv_nsec), 0};
  };
  result.stx_mask = STATX_BASIC_STATS;
  result.stx_blksize = status.st_blksize;
  result.stx_nlink = status.st_nlink;
  result.stx_uid = status.st_uid;
  result.stx_gid = status.st_gid;
  result.stx_mode = status.st_mode;
  result.stx_size = status.st_size;
  result.stx_blocks = status.st_blocks;
  result.stx_atime = convert_time(status.st_atim);
  result.stx_mtime = convert_time(status.st_mtim);
  result.stx_ctime = convert_time(status.st_ctim);
}

}  // namespace tidemark
