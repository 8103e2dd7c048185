#include "restart/descriptors/renamed_nfs_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <array>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/long_paths.h"
#include "restart/paths/revalidation.h"
#include "restart/system/proc_files.h"

namespace tidemark {

uint64_t hash_nfs_handle(int descriptor) {
  struct statfs file_system {};
  call_kernel(SYS_fstatfs, descriptor, &file_system);
  if (file_system.f_type != NFS_SUPER_MAGIC) return 0;
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* const handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  if (call_kernel(SYS_name_to_handle_at, descriptor, "", handle, &mount_id, AT_EMPTY_PATH) != 0)
    return 0;
  return std::hash<std::string_view>()({buffer.data(), buffer.size()}) | 1;
}

void remove_renamed_nfs_file(const FileLocation& location, uint64_t handle_hash) {
  if (handle_hash == 0) return;
  const std::string directory = location.path.substr(0, location.path.rfind('/') + 1);
  revalidate_path(AT_FDCWD, directory);
  for_each_entry(directory.c_str(), [&](const char* name) {
    if (!is_unlinked_nfs_path(name)) return;
    const std::string path = directory + name;
    const long descriptor = open_long_path(path, O_NOFOLLOW | O_CLOEXEC);
    const bool is_own_file = hash_nfs_handle(static_cast<int>(descriptor)) == handle_hash;
    call_kernel(SYS_close, descriptor);
    if (is_own_file) call_kernel(SYS_unlink, path.c_str());
  });
}

}  // namespace tidemark
