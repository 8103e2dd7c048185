#include "restart/descriptors/renamed_nfs_files.h"

#include <fcntl.h>

#include <vector>

#include "common/nfs_handle.h"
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
  return compute_nfs_handle_hash(descriptor,
                                 [](auto... arguments) { return call_kernel(arguments...); });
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
