#include "common/file_systems.h"

#include <fcntl.h>
#include <linux/magic.h>

#include <algorithm>

namespace tidemark {
namespace {

constexpr uint32_t kZfsMagic = 0x2fc12fc1;
constexpr uint32_t kXfsMagic = 0x58465342;
constexpr uint32_t kHostLocalTypes[] = {
    EXT4_SUPER_MAGIC, kXfsMagic,   BTRFS_SUPER_MAGIC,     F2FS_SUPER_MAGIC, kZfsMagic,
    TMPFS_MAGIC,      RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC, HUGETLBFS_MAGIC};

struct SharedFileSystem {
  uint32_t type = 0;
  std::string_view name;
};

constexpr SharedFileSystem kSharedFileSystems[] = {
    {0x6969, "nfs"},        {0x6969, "nfs4"},        {0x0bd00bd0, "lustre"}, {0x47504653, "gpfs"},
    {0x19830326, "beegfs"}, {0x00c36400, "ceph"},    {0xaad7aaea, "panfs"},  {0x18031977, "wekafs"},
    {0x20030528, "pvfs2"},  {0x01161970, "gfs2"},    {0x7461636f, "ocfs2"},  {0x5346414f, "afs"},
    {0x6b414653, "afs"},    {0x01021997, "9p"},      {kCifsMagic, "cifs"},   {kSmb2Magic, "smb3"},
    {kFuseMagic, "fuse"},   {kFuseMagic, "virtiofs"}};

// The root file systems of containers without privileges.
constexpr std::string_view kLocalFuseNames[] = {"fuse.fuse-overlayfs", "fuse.squashfuse",
                                                "fuse.squashfuse_ll", "fuse.fuse2fs", "fuse.ext4"};

}  // namespace

bool is_host_local_file_system(long type) {
  return std::ranges::count(kHostLocalTypes, static_cast<uint32_t>(type)) != 0;
}

bool is_shared_file_system(long type) {
  return std::ranges::count(kSharedFileSystems, static_cast<uint32_t>(type),
                            &SharedFileSystem::type) != 0;
}

int get_cache_bypass_flag(long type) { return type == NFS_SUPER_MAGIC ? O_DIRECT : 0; }

bool is_shared_file_system(std::string_view name) {
  return std::ranges::count(kLocalFuseNames, name) == 0 &&
         std::ranges::count(kSharedFileSystems, name.substr(0, name.find('.')),
                            &SharedFileSystem::name) != 0;
}

}  // namespace tidemark
