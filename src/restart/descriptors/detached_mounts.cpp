#include "restart/descriptors/detached_mounts.h"

#include <sys/statfs.h>

#include "restart/paths/mount_table.h"
#include "restart/system/proc_text.h"

namespace tidemark {
namespace {

// Never destroyed: exit handlers make system calls too.
constinit const MountTable* initial_mounts = nullptr;

MountTable read_mount_table() { return MountTable(read_proc_file("/proc/self/mountinfo")); }

}  // namespace

void record_mount_points() {
  delete std::exchange(initial_mounts, new MountTable(read_mount_table()));
}

void relocate_detached_files(std::span<SavedDescriptor> descriptors) {
  if (initial_mounts == nullptr) return record_mount_points();
  std::optional<MountTable> present_mounts;
  for (SavedDescriptor& saved : descriptors) {
    if (saved.stream >= 0 || !saved.location.path.starts_with('/') ||
        get_descriptor_status(saved.descriptor).kind == DescriptorKind::device) {
      continue;
    }
    const unsigned long mount_id = read_mount_id(saved.descriptor);
    const MountTable::Mount* const mount = initial_mounts->find_mount_by_id(mount_id);
    if (mount == nullptr || mount->path == "/") continue;
    if (!present_mounts) present_mounts = read_mount_table();
    if (present_mounts->find_mount_by_id(mount_id) != nullptr) continue;
    std::string& path = saved.location.path;
    // fstat() may have a cached result.
    if (struct statfs status{}; call_kernel(SYS_fstatfs, saved.descriptor, &status) == -ENOTCONN) {
      saved.is_unused = true;
      path.clear();
    } else {
      path.replace(0, path == "/" ? 1 : 0, mount->path);
    }
  }
}

}  // namespace tidemark
