#include "restart/descriptors/lock_uses.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/statfs.h>

#include "common/undo_record.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/renamed_nfs_files.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/descriptors/scratch_root.h"

namespace tidemark {
namespace {

constinit PathUseTable* use_table = nullptr;
constinit Rank own_rank{};

constexpr timespec kQueuePollInterval{0, 1'000'000};

// What tells a file from a removed one with the same inode number. The hosts may differ in it.
enum class VersionKind : uint64_t { none, birth_time, nfs_handle };
constexpr std::array kVersionKinds{VersionKind::none, VersionKind::birth_time,
                                   VersionKind::nfs_handle};

struct LockedFile {
  // It is equal on all hosts.
  uint64_t inode = 0;
  VersionKind version_kind = VersionKind::none;
  // 0 stands for all versions of that kind.
  uint64_t version = 0;
};

// Returns nothing for a file that no other rank can lock.
std::optional<LockedFile> identify_shared_file(int descriptor) {
  struct stat status {};
  struct statfs file_system {};
  if (use_table == nullptr || call_kernel(SYS_fstat, descriptor, &status) != 0 ||
      is_scratch_path(get_descriptor_path(descriptor).get_text())) {
    return std::nullopt;
  }
  call_kernel(SYS_fstatfs, descriptor, &file_system);
  if (has_inode_numbers_per_mount(descriptor, file_system.f_type, status.st_ino))
    return LockedFile{};
  if (const uint64_t handle_hash = hash_nfs_handle(descriptor))
    return LockedFile{status.st_ino, VersionKind::nfs_handle, handle_hash};
  struct statx times {};
  call_kernel(SYS_statx, descriptor, "", AT_EMPTY_PATH, STATX_BTIME, &times);
  const auto birth_time_ns = static_cast<uint64_t>(get_inode_identity(times).birth_time_ns);
  return LockedFile{status.st_ino, birth_time_ns != 0 ? VersionKind::birth_time : VersionKind::none,
                    birth_time_ns};
}

void queue_use(const LockedFile& file, bool is_exclusive, PathUseKind kind) {
  const PathKey key = compute_lock_key(compute_checksum(&file, sizeof file, 0), is_exclusive);
  while (!use_table->try_queue_entry({key, kind, own_rank}))
    call_kernel(SYS_nanosleep, &kQueuePollInterval, nullptr);
}

// Returns F_RDLCK, F_WRLCK or F_UNLCK.
int get_lock_type(const Call& call) {
  if (call.number != SYS_flock)
    return reinterpret_cast<const struct flock*>(call.arguments[2])->l_type;
  if ((call.arguments[1] & LOCK_UN) != 0) return F_UNLCK;
  return (call.arguments[1] & LOCK_EX) != 0 ? F_WRLCK : F_RDLCK;
}

}  // namespace

void set_lock_use_table(PathUseTable* table, Rank rank) {
  use_table = table;
  own_rank = rank;
}

void record_lock_call(const Call& call) {
  const int type = get_lock_type(call);
  if (call.number != SYS_flock) has_taken_record_lock = true;
  if (type != F_UNLCK) record_held_lock(call.get_descriptor(), type == F_WRLCK);
}

bool is_lock_query(const Call& call) {
  const auto command = static_cast<int>(call.arguments[1]);
  return call.number == SYS_fcntl && (command == F_GETLK || command == F_OFD_GETLK) &&
         call.arguments[2] != 0;
}

long execute_lock_query(const Call& call) {
  // The kernel overwrites the type.
  const bool is_exclusive = get_lock_type(call) == F_WRLCK;
  const long result = call.execute_call();
  if (result == 0 && get_lock_type(call) == F_UNLCK)
    record_held_lock(call.get_descriptor(), is_exclusive);
  return result;
}

void record_held_lock(int descriptor, bool is_exclusive) {
  const std::optional<LockedFile> file = identify_shared_file(descriptor);
  if (!file) return;
  for (const LockedFile& alias : {*file, LockedFile{file->inode, file->version_kind}}) {
    queue_use(alias, /*is_exclusive=*/false, PathUseKind::access);
    if (is_exclusive) queue_use(alias, is_exclusive, PathUseKind::access);
  }
}

void record_subprocess_locks() {
  if (use_table != nullptr)
    use_table->insert_entry({kSubprocessLockKey, PathUseKind::access, own_rank});
}

void record_restored_lock(int descriptor, bool is_exclusive) {
  const std::optional<LockedFile> file = identify_shared_file(descriptor);
  if (!file) return;
  for (const VersionKind kind : kVersionKinds) {
    // Versions of different kinds may be those of one file. An exclusive lock conflicts with all
    // locks, and a shared one with the exclusive locks.
    queue_use(kind == file->version_kind ? *file : LockedFile{file->inode, kind}, !is_exclusive,
              PathUseKind::write);
  }
  // A wrapper such as flock(1) passes its lock on to all subprocesses.
  if (!is_inherited(descriptor))
    use_table->insert_entry({kSubprocessLockKey, PathUseKind::write, own_rank});
}

}  // namespace tidemark
