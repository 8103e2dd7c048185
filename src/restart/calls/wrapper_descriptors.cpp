#include "restart/calls/wrapper_descriptors.h"

#include <algorithm>

#include "restart/calls/file_locks.h"
#include "restart/calls/saved_descriptors.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

bool has_same_file_and_flags(int first, int second) {
  return get_identity(get_descriptor_status(first).status) ==
             get_identity(get_descriptor_status(second).status) &&
         call_kernel(SYS_fcntl, first, F_GETFL) == call_kernel(SYS_fcntl, second, F_GETFL);
}

}  // namespace

void check_descriptor_path(const char* path, long open_flags) {
  for (const std::string_view prefix : {"/dev/fd/", "/proc/self/fd/"}) {
    if (!std::string_view(path).starts_with(prefix)) continue;
    const int descriptor = parse_integer<int>(path + prefix.size());
    if ((open_flags & O_ACCMODE) != O_RDONLY) mark_descriptor_used(descriptor);
    if (log_state.is_restored && call_kernel(SYS_fcntl, descriptor, F_GETFL) == O_PATH &&
        get_descriptor_status(descriptor).kind == DescriptorKind::device) {
      fail_replay(FixedMessage("it opens {}, a pipe or file that could not be restored", path));
    }
  }
}

void share_stream_description(int descriptor) {
  if (descriptor > STDERR_FILENO) return;
  const int stream_copy = get_stream_copy(descriptor);
  if (has_same_file_and_flags(stream_copy, descriptor)) {
    call_kernel(SYS_dup2, stream_copy, descriptor);
  }
}

WrapperLocks::WrapperLocks() {
  for (const int descriptor : list_application_descriptors()) {
    if (!has_description_lock(descriptor)) continue;
    descriptor_copies_.push_back(static_cast<int>(
        call_kernel(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, kFirstLibraryDescriptor)));
  }
}

WrapperLocks::~WrapperLocks() {
  for (const int copy : descriptor_copies_) call_kernel(SYS_close, copy);
}

void WrapperLocks::share_description(int descriptor) {
  const auto copy = std::ranges::find_if(
      descriptor_copies_, [&](int other) { return has_same_file_and_flags(other, descriptor); });
  if (copy == descriptor_copies_.end()) return;
  call_kernel(SYS_lseek, *copy, call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR), SEEK_SET);
  move_descriptor(*copy, descriptor,
                  call_kernel(SYS_fcntl, descriptor, F_GETFD) != 0 ? O_CLOEXEC : 0);
  descriptor_copies_.erase(copy);
}

}  // namespace tidemark
