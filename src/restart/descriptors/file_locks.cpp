#include "restart/descriptors/file_locks.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/interface.h"
#include "restart/descriptors/lock_uses.h"
#include "restart/descriptors/predecessors.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{10};
constexpr std::chrono::seconds kHdf5LockTimeout{2};
constexpr std::string_view kHdf5Signature = "\x89HDF\r\n\x1a\n";
// The signature is at offset 0, or after a user block of this size times a power of two.
constexpr int64_t kMinHdf5UserBlockSize = 512;

struct LockState {
  std::vector<FileLock> held_locks;
  // Those of HDF5 files that restore_file_locks() did not get.
  std::vector<FileLock> skipped_locks;
  std::vector<FileLock> deferred_locks;
  bool may_wait = true;
};

// Never destroyed: exit handlers make system calls too.
LockState& get_lock_state() {
  static constinit LockState* state = nullptr;
  if (state == nullptr) state = new LockState;
  return *state;
}

// The device numbers of /proc/locks differ from st_dev on some file systems.
uint64_t get_inode(long descriptor) {
  struct stat status {};
  call_kernel(SYS_fstat, descriptor, &status);
  return status.st_ino;
}

// `line` is "1: POSIX  ADVISORY  WRITE PID MAJOR:MINOR:INODE FIRST LAST", as in proc(5). Returns
// nothing for a lease or a waiter.
std::optional<FileLock> parse_lock(std::string_view line) {
  take_word(line);
  const std::string_view kind = take_word(line);
  if (kind != "FLOCK" && kind != "POSIX" && kind != "OFDLCK") return std::nullopt;
  FileLock lock{.kind = kind == "FLOCK"   ? FileLock::Kind::whole_file
                        : kind == "POSIX" ? FileLock::Kind::process_range
                                          : FileLock::Kind::description_range};
  take_word(line);
  lock.is_exclusive = take_word(line) == "WRITE";
  lock.process_id = parse_integer<int>(take_word(line));
  const std::string_view file = take_word(line);
  lock.inode = parse_integer(file.substr(file.rfind(':') + 1));
  lock.first_offset = parse_integer<int64_t>(take_word(line));
  const std::string_view last_offset = take_word(line);
  lock.last_offset = last_offset == "EOF" ? INT64_MAX : parse_integer<int64_t>(last_offset);
  return lock;
}

template <class Function>
void for_each_lock(int descriptor, const Function& function) {
  for_each_line(FixedMessage("/proc/self/fdinfo/{}", descriptor).get_text(),
                [&](std::string_view line) {
                  if (take_word(line) != "lock:") return;
                  if (const std::optional<FileLock> lock = parse_lock(line)) function(*lock);
                });
}

bool is_locked(long descriptor) {
  const std::vector<FileLock>& locks = get_lock_state().held_locks;
  return !locks.empty() && std::ranges::count(locks, get_inode(descriptor), &FileLock::inode) != 0;
}

// Whether another process of this host holds a conflicting lock.
bool has_other_holder(const FileLock& lock) {
  bool has_holder = false;
  for_each_line("/proc/locks", [&](std::string_view line) {
    const std::optional<FileLock> other = parse_lock(line);
    has_holder |=
        other && other->inode == lock.inode && other->process_id > 0 &&
        other->process_id != get_real_process_id() && (other->is_exclusive || lock.is_exclusive) &&
        other->first_offset <= lock.last_offset && lock.first_offset <= other->last_offset;
  });
  return has_holder;
}

// Returns false only for a conflict.
bool try_lock(const FileLock& lock) {
  const struct flock range {
    .l_type = static_cast<short>(lock.is_exclusive ? F_WRLCK : F_RDLCK), .l_whence = SEEK_SET,
    .l_start = lock.first_offset,
    .l_len = lock.last_offset == INT64_MAX ? 0 : lock.last_offset - lock.first_offset + 1
  };
  const long result =
      lock.kind == FileLock::Kind::whole_file
          ? call_kernel(SYS_flock, lock.descriptor,
                        (lock.is_exclusive ? LOCK_EX : LOCK_SH) | LOCK_NB)
          : call_kernel(SYS_fcntl, lock.descriptor,
                        lock.kind == FileLock::Kind::process_range ? F_SETLK : F_OFD_SETLK, &range);
  if (result == -EAGAIN || result == -EACCES) return false;
  // The placeholder of a missing file reports that at its first use.
  if (result < 0 && call_kernel(SYS_fcntl, lock.descriptor, F_GETFL) != O_PATH) {
    fail_replay(FixedMessage("the lock of {} cannot be taken again: {}",
                             get_descriptor_path(lock.descriptor).get_text(),
                             std::strerror(static_cast<int>(-result))));
  }
  return true;
}

// HDF5 takes such a lock for each file that it opens. Restarted ranks run without those locks, but
// a restored process has read HDF5_USE_FILE_LOCKING already.
bool is_hdf5_lock(const FileLock& lock) {
  if (lock.kind != FileLock::Kind::whole_file) return false;
  std::vector<std::byte> bytes;
  for (int64_t offset = 0;
       read_bytes(lock.descriptor, offset, kHdf5Signature.size(), bytes) == 0 && !bytes.empty();
       offset = std::max(2 * offset, kMinHdf5UserBlockSize)) {
    if (std::ranges::equal(bytes, std::as_bytes(std::span(kHdf5Signature)))) return true;
  }
  return false;
}

void wait_for_lock(const FileLock& lock) {
  const CallLogOptions& options = log_state.options;
  const timespec interval{0, std::chrono::nanoseconds(kRetryInterval).count()};
  for (std::chrono::milliseconds time{}; !try_lock(lock); time += kRetryInterval) {
    if (time == kHdf5LockTimeout && !has_other_holder(lock) && is_hdf5_lock(lock)) {
      return get_lock_state().skipped_locks.push_back(lock);
    }
    if (time >= options.file_lock_timeout) {
      fail_replay(FixedMessage("another process has held its lock of {} for {} s",
                               get_descriptor_path(lock.descriptor).get_text(),
                               options.file_lock_timeout.count()));
    }
    const LibraryScope scope;
    options.report_progress();
    call_kernel(SYS_nanosleep, &interval, nullptr);
  }
}

}  // namespace

bool affects_file_locks(const Call& call) {
  const bool is_replacement = call.number == SYS_dup2 || call.number == SYS_dup3;
  return call.effect == Effect::lock ||
         (call.effect == Effect::close && is_locked(call.get_descriptor())) ||
         (is_replacement && is_locked(call.arguments[1]));
}

const std::vector<FileLock>& read_file_locks(int descriptor) {
  LockState& state = get_lock_state();
  const uint64_t changed_inode = get_inode(descriptor);
  std::vector<FileLock> locks;
  for (const int other : list_application_descriptors()) {
    const uint64_t inode = get_inode(other);
    if (descriptor >= 0 && inode != changed_inode && !is_locked(other)) continue;
    for_each_lock(other, [&](FileLock lock) {
      lock.descriptor = other;
      lock.inode = inode;
      locks.push_back(lock);
      // The lock may precede the call filter.
      if (lock.kind == FileLock::Kind::process_range) has_taken_record_lock = true;
      if (descriptor < 0) record_held_lock(other, lock.is_exclusive);
    });
  }
  if (!locks.empty()) mark_lock_holder();
  state.held_locks = std::move(locks);
  return state.held_locks;
}

std::vector<FileLock> get_file_locks() { return get_lock_state().held_locks; }

void restore_file_locks(const std::vector<FileLock>& locks) {
  LockState& state = get_lock_state();
  const auto defer_locks = [&] {
    if (state.deferred_locks.empty()) state.deferred_locks = locks;
    state.held_locks.clear();
  };
  // Their present holder may be waiting for the lock of that output.
  if (log_state.reader.ends_in_locked_output()) return defer_locks();
  for (FileLock lock : locks) {
    mark_lock_holder();
    // A restore creates an unlinked file anew.
    lock.inode = get_inode(lock.descriptor);
    record_restored_lock(lock.descriptor, lock.is_exclusive);
    if (!state.may_wait && !try_lock(lock)) return defer_locks();
    wait_for_lock(lock);
  }
  read_file_locks(-1);
}

void restore_deferred_file_locks() {
  const std::vector<FileLock> locks = std::exchange(get_lock_state().deferred_locks, {});
  if (!locks.empty()) restore_file_locks(locks);
}

void forbid_file_lock_waits() { get_lock_state().may_wait = false; }

void allow_file_lock_waits() {
  if (!std::exchange(get_lock_state().may_wait, true)) restore_deferred_file_locks();
}

long execute_lock_call(const Call& call) {
  mark_lock_holder();
  const long result = call.execute_call();
  if (result == 0) record_lock_call(call);
  std::vector<FileLock>& locks = get_lock_state().skipped_locks;
  if (locks.empty() || call.number != SYS_flock || (call.arguments[1] & LOCK_UN) != 0) {
    return result;
  }
  const uint64_t inode = get_inode(call.get_descriptor());
  if (result == 0) std::erase_if(locks, [&](const FileLock& lock) { return lock.inode == inode; });
  const auto lock = std::ranges::find(locks, inode, &FileLock::inode);
  return result == -EAGAIN && lock != locks.end() && !has_other_holder(*lock) ? 0 : result;
}

bool has_description_lock(int descriptor) {
  bool has_lock = false;
  for_each_lock(descriptor, [&](const FileLock& lock) {
    has_lock |= lock.kind != FileLock::Kind::process_range;
  });
  return has_lock;
}

bool has_process_lock(int descriptor) {
  return std::ranges::any_of(get_lock_state().held_locks, [&](const FileLock& lock) {
    return lock.kind == FileLock::Kind::process_range && lock.inode == get_inode(descriptor);
  });
}

}  // namespace tidemark
