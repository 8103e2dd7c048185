#include "restart/calls/wrapper_descriptors.h"

#include "restart/calls/saved_descriptors.h"
#include "restart/system/proc_files.h"

namespace tidemark {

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
  if (get_identity(get_descriptor_status(stream_copy).status) ==
          get_identity(get_descriptor_status(descriptor).status) &&
      call_kernel(SYS_fcntl, stream_copy, F_GETFL) == call_kernel(SYS_fcntl, descriptor, F_GETFL)) {
    call_kernel(SYS_dup2, stream_copy, descriptor);
  }
}

}  // namespace tidemark
