#include "restart/dispatch/hashed_reads.h"

#include <fcntl.h>

#include <bitset>

#include "common/checksum.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/last_write.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/files/path_changes.h"
#include "restart/files/unlogged_inputs.h"

namespace tidemark {
namespace {

// An interval logs the contents of at most this many full buffers. A replay needs no file for them.
constexpr uint64_t kMaxLoggedBufferCount = 16;
// The files of /proc and /sys report a smaller size, and differ in each read.
constexpr off_t kMinHashedFileSize = off_t{64} << 10;

// These two describe the open interval.
constinit uint64_t logged_read_bytes = 0;
constinit bool has_hashed_read = false;
// The files that a replay would read again, by the low bits of their inode numbers. A collision
// costs only a checkpoint.
constinit std::bitset<size_t{1} << 16> hashed_inodes;
constinit bool has_hashed_inode = false;

bool is_hashed_inode(uint64_t inode) {
  return inode != 0 && hashed_inodes[inode % hashed_inodes.size()];
}

bool is_hashed_path(int directory, const char* path) {
  struct stat status {};
  call_kernel(SYS_newfstatat, directory, path, &status, AT_SYMLINK_NOFOLLOW);
  // A replay may open the file through that link.
  return S_ISLNK(status.st_mode) || is_hashed_inode(status.st_ino);
}

bool is_read(const Call& call) {
  return call.effect == Effect::read || call.number == SYS_pread64 || call.number == SYS_preadv;
}

bool fits_into_buffer(const CallRecord& record) {
  return log_state.writer.get_size() + record.get_total_size() <=
         log_state.options.max_pending_size_bytes;
}

bool should_hash_read(const Call& call, const CallRecord& record) {
  const uint64_t max_bytes = kMaxLoggedBufferCount * log_state.options.max_pending_size_bytes;
  if (!has_hashed_read && fits_into_buffer(record) && logged_read_bytes < max_bytes) return false;
  const DescriptorStatus descriptor = get_descriptor_status(call.get_descriptor());
  return descriptor.kind == DescriptorKind::file && descriptor.status.st_size >= kMinHashedFileSize;
}

int64_t hash_data(const Call& call, size_t size_bytes) {
  uint64_t hash = 0;
  for_each_segment(call.get_segments(), size_bytes, [&](const std::byte* data, size_t size) {
    hash = compute_checksum(data, size, hash);
  });
  return static_cast<int64_t>(hash);
}

void record_hashed_read(const Call& call) {
  has_hashed_read = has_hashed_inode = true;
  hashed_inodes[get_descriptor_status(call.get_descriptor()).status.st_ino % hashed_inodes.size()] =
      true;
  // A checkpoint before each output would have all the pages into which the program has read.
  require_commit_checkpoint(FixedMessage("the program has read more than one interval can log"),
                            /*is_repeatable=*/true);
}

}  // namespace

void append_call_record(const Call& call, CallRecord record) {
  if (is_read(call) && record.data_size != 0) {
    if (should_hash_read(call, record)) {
      record.offset = hash_data(call, std::exchange(record.data_size, 0));
      record_hashed_read(call);
    }
    logged_read_bytes += record.data_size;
  }
  if (!fits_into_buffer(record)) replicate_synced_records();
  append_record(record, call.get_segments());
}

bool is_hashed_read(const Call& call, const CallRecord& record) {
  return is_read(call) && record.result > 0 && record.data_size == 0;
}

void repeat_hashed_read(const Call& call, const CallRecord& record) {
  record_hashed_read(call);
  check_descriptor_restored(call.get_descriptor());
  if (call.execute_call() == record.result && hash_data(call, record.result) == record.offset)
    return;
  fail_replay(FixedMessage("{} has changed since the failed process read it before an output",
                           get_descriptor_path(call.get_descriptor()).get_text()));
}

bool may_destroy_hashed_input(const Call& output) {
  if (!has_hashed_inode) return false;
  // The command of system() may change any file.
  if (output.treatment != Treatment::output || is_hashed_inode(find_changed_inode(output)))
    return true;
  return output.effect == Effect::remove_path &&
         (is_hashed_path(output.get_directory(), output.get_path()) ||
          is_hashed_path(AT_FDCWD, resolve_rename_target(output).c_str()));
}

void clear_hashed_inputs() {
  if (std::exchange(has_hashed_inode, false)) hashed_inodes.reset();
}

void reset_read_volume() {
  clear_hashed_inputs();
  logged_read_bytes = 0;
  has_hashed_read = false;
}

}  // namespace tidemark
