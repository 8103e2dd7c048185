// In a mount that `umount --lazy` has detached, the kernel's path of a descriptor lacks the mount
// point. The file system may be mounted there again.
#pragma once

#include <span>

#include "restart/descriptors/saved_descriptors.h"

namespace tidemark {

// Reads the mount points that the other function knows. For the start of a process and its restore.
void record_mount_points();
// Completes the paths in such mounts. If the mount's FUSE server has ended, no call with the
// descriptor can succeed any more, so it becomes one that a placeholder replaces.
void relocate_detached_files(std::span<SavedDescriptor> descriptors);

}  // namespace tidemark
