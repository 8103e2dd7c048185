#pragma once

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <array>
#include <cstdint>
#include <string_view>

namespace tidemark {

// Unlike an inode number, a file handle is not reused. All clients get the same hash of it. Returns
// 0 unless the file is on NFS. `invoke_call` is like syscall().
template <class CallInvoker>
uint64_t compute_nfs_handle_hash(int descriptor, CallInvoker invoke_call) {
  struct statfs file_system {};
  invoke_call(SYS_fstatfs, descriptor, &file_system);
  if (file_system.f_type != NFS_SUPER_MAGIC) return 0;
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* const handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  if (invoke_call(SYS_name_to_handle_at, descriptor, "", handle, &mount_id, AT_EMPTY_PATH) != 0)
    return 0;
  return std::hash<std::string_view>()({buffer.data(), buffer.size()}) | 1;
}

}  // namespace tidemark
