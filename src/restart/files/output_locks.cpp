#include "restart/files/output_locks.h"

#include <fcntl.h>

#include "restart/descriptors/file_location.h"
#include "restart/files/interface.h"
#include "restart/files/path_changes.h"

namespace tidemark {
namespace {

// It is equal on all hosts that have the file.
std::string describe_file(int descriptor) {
  const FileLocation location = locate_file(descriptor);
  return location.mount_id != 0 ? location.path
                                : fmt::format("{} {}", location.host_id, location.inode);
}

}  // namespace

bool has_path_precondition(const Call& call) {
  return (call.get_open_flags() & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL) ||
         call.effect == Effect::create_path || call.effect == Effect::remove_path;
}

bool is_appending(int descriptor) {
  return (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_APPEND) != 0;
}

bool needs_output_lock(const Call& call, const DescriptorStatus& descriptor) {
  return has_path_precondition(call) ||
         (call.effect == Effect::write && descriptor.kind == DescriptorKind::file &&
          is_appending(call.get_descriptor()));
}

void acquire_output_lock(const Call& call, DescriptorStatus& descriptor) {
  const bool is_append = call.effect == Effect::write;
  const LibraryScope scope;
  const int saved_errno = errno;
  log_state.options.acquire_output_lock(std::hash<std::string>()(
      is_append ? describe_file(call.get_descriptor()) : resolve_call_path(call)));
  errno = saved_errno;
  if (!is_append) return;
  // The host's cache may not know of another host's append.
  struct statx status {};
  call_kernel(SYS_statx, call.get_descriptor(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE,
              &status);
  descriptor = get_descriptor_status(call.get_descriptor());
}

void release_output_lock() {
  const LibraryScope scope;
  const int saved_errno = errno;
  log_state.options.release_output_lock();
  errno = saved_errno;
}

bool ends_in_locked_output() { return log_state.reader.ends_in_locked_output(); }

}  // namespace tidemark
