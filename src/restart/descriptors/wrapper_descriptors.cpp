#include "restart/descriptors/wrapper_descriptors.h"

#include <algorithm>

#include "restart/descriptors/file_locks.h"
#include "restart/descriptors/saved_descriptors.h"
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

}  // namespace tidemark
