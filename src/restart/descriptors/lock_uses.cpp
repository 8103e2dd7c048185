#include "restart/descriptors/lock_uses.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/statfs.h>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/descriptors/scratch_root.h"

namespace tidemark {
namespace {

constinit PathUseTable* use_table = nullptr;
constinit Rank own_rank{};

// Returns a number that is equal on all hosts, or nothing for a file that no other rank can lock.
std::optional<uint64_t> find_shared_inode(int descriptor) {
  struct stat status {};
  struct statfs file_system {};
  if (use_table == nullptr || call_kernel(SYS_fstat, descriptor, &status) != 0 ||
      is_scratch_path(get_descriptor_path(descriptor).get_text())) {
    return std::nullopt;
  }
  call_kernel(SYS_fstatfs, descriptor, &file_system);
  const bool differs_between_hosts =
      has_inode_numbers_per_mount(descriptor, file_system.f_type, status.st_ino);
  return differs_between_hosts ? 0 : status.st_ino;
}

void insert_key(PathKey key, PathUseKind kind) {
  if (!use_table->insert_entry({key, kind, own_rank}))
    use_table->insert_entry({kAnyPathKey, kind, own_rank});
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
  if (type != F_UNLCK) record_held_lock(call.get_descriptor(), type == F_WRLCK);
}

void record_held_lock(int descriptor, bool is_exclusive) {
  const std::optional<uint64_t> inode = find_shared_inode(descriptor);
  if (!inode) return;
  insert_key(compute_lock_key(*inode, /*is_exclusive=*/false), PathUseKind::access);
  if (is_exclusive) insert_key(compute_lock_key(*inode, is_exclusive), PathUseKind::access);
}

void record_subprocess_locks() {
  if (use_table != nullptr) insert_key(kSubprocessLockKey, PathUseKind::access);
}

void record_restored_lock(int descriptor, bool is_exclusive) {
  const std::optional<uint64_t> inode = find_shared_inode(descriptor);
  if (!inode) return;
  // An exclusive lock conflicts with all locks, and a shared one with the exclusive locks.
  insert_key(compute_lock_key(*inode, !is_exclusive), PathUseKind::write);
  // A wrapper such as flock(1) passes its lock on to all subprocesses.
  if (!is_inherited(descriptor)) insert_key(kSubprocessLockKey, PathUseKind::write);
  // It conflicts with the accesses for which any node has had no room.
  insert_key(kAnyPathKey, PathUseKind::write);
}

}  // namespace tidemark
