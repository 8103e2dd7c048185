#include "restart/descriptors/descriptor_offsets.h"

#include <fcntl.h>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"

namespace tidemark {
namespace {

constexpr int64_t kEndOfDirectory = INT64_MIN;

// Returns 0 at the end of the directory.
long skip_directory_entries(long descriptor) {
  std::array<std::byte, 1024> buffer;
  return call_kernel(SYS_getdents64, descriptor, buffer.data(), buffer.size());
}

}  // namespace

int64_t read_offset(int descriptor) {
  if (is_application_descriptor(descriptor) && get_descriptor_state(descriptor).has_invalid_offset)
    return kInvalidDirectoryOffset;
  const int64_t offset = call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR);
  if (offset <= 0 || !S_ISDIR(get_descriptor_status(descriptor).status.st_mode) ||
      !is_on_host_local_file_system(descriptor)) {
    return offset;
  }
  const long reader = open_new_description(descriptor, O_RDONLY | O_CLOEXEC);
  const bool is_at_end = call_kernel(SYS_lseek, reader, offset, SEEK_SET) == offset &&
                         skip_directory_entries(reader) == 0;
  call_kernel(SYS_close, reader);
  return is_at_end ? kEndOfDirectory : offset;
}

void restore_offset(int descriptor, int64_t offset) {
  if (offset == kEndOfDirectory) {
    while (skip_directory_entries(descriptor) > 0) continue;
  } else {
    call_kernel(SYS_lseek, descriptor, offset, SEEK_SET);
  }
  if (!is_application_descriptor(descriptor)) return;
  DescriptorState& state = get_descriptor_state(descriptor);
  state.has_invalid_offset =
      offset == kInvalidDirectoryOffset || (state.is_directory_copy && offset > 0);
}

}  // namespace tidemark
