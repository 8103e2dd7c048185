#include "restart/descriptors/renamed_nfs_files.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <array>
#include <vector>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/long_paths.h"
#include "restart/log/log_state.h"
#include "restart/paths/revalidation.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct RenamedFile {
  std::string directory;
  FileIdentity program_identity;
  uint64_t handle_hash = 0;
};

// Never destroyed: exit handlers make system calls too.
constinit std::vector<RenamedFile>* renamed_files = nullptr;

void remove_name(const RenamedFile& file) {
  revalidate_path(AT_FDCWD, file.directory);
  for_each_entry(file.directory.c_str(), [&](const char* name) {
    if (!is_unlinked_nfs_path(name)) return;
    const std::string path = file.directory + name;
    const long descriptor = open_long_path(path, O_NOFOLLOW | O_CLOEXEC);
    const bool is_own_file = hash_nfs_handle(static_cast<int>(descriptor)) == file.handle_hash;
    call_kernel(SYS_close, descriptor);
    if (is_own_file) call_kernel(SYS_unlink, path.c_str());
  });
}

bool is_open(const RenamedFile& file) {
  for (int descriptor = 0; descriptor < kFirstLibraryDescriptor; ++descriptor) {
    if (get_descriptor_state(descriptor).program_identity == file.program_identity) return true;
  }
  return false;
}

[[gnu::destructor]] void remove_names_at_exit() {
  if (renamed_files == nullptr || log_state.is_detached ||
      get_real_process_id() != log_state.process_id)
    return;
  for (const RenamedFile& file : *renamed_files) remove_name(file);
}

}  // namespace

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

void adopt_renamed_nfs_file(const FileLocation& location, uint64_t handle_hash) {
  if (handle_hash == 0) return;
  if (renamed_files == nullptr) renamed_files = new std::vector<RenamedFile>;
  renamed_files->push_back({location.path.substr(0, location.path.rfind('/') + 1),
                            {location.device, location.program_inode},
                            handle_hash});
}

void remove_closed_nfs_files() {
  if (renamed_files == nullptr) return;
  std::erase_if(*renamed_files, [](const RenamedFile& file) {
    if (is_open(file)) return false;
    remove_name(file);
    return true;
  });
}

}  // namespace tidemark
