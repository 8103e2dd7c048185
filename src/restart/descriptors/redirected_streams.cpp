#include "restart/descriptors/redirected_streams.h"

#include <fcntl.h>

#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/log/call.h"

namespace tidemark {
namespace {

// A reboot changes the host's ID, but neither the inode number nor the birth time.
long open_file_of_earlier_boot(const SavedDescriptor& saved) {
  const long handle = call_kernel(SYS_open, saved.location.path.c_str(), O_PATH | O_CLOEXEC);
  if (handle < 0) return -1;
  const FileLocation present = locate_file(static_cast<int>(handle));
  const bool is_found = present.inode == saved.location.inode && present.birth_time_ns != 0 &&
                        present.birth_time_ns == saved.location.birth_time_ns;
  const long opened = is_found ? open_new_description(handle, saved.flags) : -1;
  call_kernel(SYS_close, handle);
  return opened;
}

// Returns a negative number unless this host has the very file of the checkpoint.
long open_own_file(const SavedDescriptor& saved) {
  const FileLocation& location = saved.location;
  const bool is_scratch = is_scratch_path(location.path);
  const bool is_other_boot = !is_scratch && is_on_other_host(location);
  std::string failure;
  const auto opened =
      static_cast<int>(is_other_boot ? open_file_of_earlier_boot(saved)
                                     : open_located_file(location, "", saved.flags, failure));
  if (opened < 0 || is_scratch ||
      (!is_other_boot && get_descriptor_status(opened).status.st_dev == location.device)) {
    return opened;
  }
  // Two disks from one image may have files with the same inode number and birth time.
  const iovec segment{const_cast<std::byte*>(saved.contents->data()), saved.contents->size()};
  if (find_sharing_process(opened, /*is_written=*/false) == 0 &&
      !has_other_bytes(opened, {&segment, 1}, segment.iov_len, 0)) {
    return opened;
  }
  call_kernel(SYS_close, opened);
  return -1;
}

long create_file(const std::string& path, const SavedDescriptor& saved) {
  const long opened = call_kernel(SYS_open, path.c_str(), saved.flags | O_CREAT | O_EXCL, S_IRUSR);
  if (opened >= 0) call_kernel(SYS_fchmod, opened, saved.location.permissions);
  return opened;
}

}  // namespace

long open_stream_file(const SavedDescriptor& saved) {
  if (const long opened = open_own_file(saved); opened >= 0) return opened;
  const std::string& path = saved.location.path;
  create_parent_directories(path);
  long opened = create_file(path, saved);
  for (int number = 1; opened == -EEXIST; ++number) {
    opened = create_file(fmt::format("{}.restored-{}", path, number), saved);
    if (opened < 0) continue;
    log_state.options.report_unverified_result(
        FixedMessage("another file has the path {:.300} of its redirected output on this host, so "
                     "that output continues under the suffix .restored-{}",
                     path, number)
            .get_text());
  }
  return opened;
}

void check_stream_file(const SavedDescriptor& saved) {
  const std::string& path = saved.location.path;
  if (is_scratch_path(path)) return;
  if (const long opened = open_own_file(saved); opened >= 0) {
    call_kernel(SYS_close, opened);
  } else if (struct stat status{}; call_kernel(SYS_lstat, path.c_str(), &status) == 0) {
    fail_replay(FixedMessage("another file has the path {} of its redirected output", path));
  }
}

}  // namespace tidemark
