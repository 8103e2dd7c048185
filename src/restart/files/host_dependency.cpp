#include "restart/files/host_dependency.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/statfs.h>

#include <climits>

#include "interpose/system_calls.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/files/interface.h"
#include "restart/process/program_filters.h"
#include "restart/system/library_heap.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constinit FirstReason dependency;
// That of a wrapper's children, which execve() has preserved.
constinit long initial_child_fault_count = 0;

// It grows with each child that the process has waited for.
long get_child_fault_count() {
  rusage usage{};
  call_kernel(SYS_getrusage, RUSAGE_CHILDREN, &usage);
  return usage.ru_minflt;
}

bool has_written_bytes() {
  bool has_written = true;
  for_each_line("/proc/self/io", [&](std::string_view line) { has_written &= line != "wchar: 0"; });
  return has_written;
}

// It is empty for a relative path of one name.
std::string_view get_parent_path(std::string_view path) {
  return path.substr(0, path.rfind('/', path.find_last_not_of('/')) + 1);
}

// Devices and pipes store nothing. Returns nothing if `path` cannot be examined.
std::optional<bool> is_host_local_path(int directory, std::string_view path) {
  std::array<char, PATH_MAX> buffer{};
  const FixedMessage prefix =
      directory == AT_FDCWD ? FixedMessage("./") : FixedMessage("/proc/self/fd/{}/", directory);
  fmt::format_to_n(buffer.data(), buffer.size() - 1, "{}{}",
                   path.starts_with('/') ? "" : prefix.get_text(), path);
  struct stat status {};
  struct statfs file_system {};
  if (call_kernel(SYS_stat, buffer.data(), &status) != 0 ||
      call_kernel(SYS_statfs, buffer.data(), &file_system) != 0) {
    return std::nullopt;
  }
  return (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode)) &&
         is_host_local_file_system(file_system.f_type);
}

void track_path(int directory, const char* path, PathUse use) {
  if (dependency.is_set()) return;
  if (may_be_host_local(directory, use == PathUse::file ? path : get_parent_path(path))) {
    dependency.set_reason(FixedMessage("it may have changed {} on this host's disk", path));
  }
}

}  // namespace

bool may_be_host_local(int directory, std::string_view path) {
  std::optional<bool> is_local;
  // An ancestor stands for a path that has been removed since, as in a replay.
  while (!(is_local = is_host_local_path(directory, path)) && path != get_parent_path(path)) {
    path = get_parent_path(path);
  }
  return is_local.value_or(true);
}

void begin_setup_tracking(bool has_earlier_code) {
  if (has_earlier_code && has_written_bytes()) {
    dependency.set_reason(
        FixedMessage("it may have written to this host's disk before it imported tidemark"));
  }
  if (!has_earlier_code) initial_child_fault_count = get_child_fault_count();
  set_path_observer(track_path);
  redirect_filter_functions();
}

void end_setup_tracking() {
  set_path_observer(nullptr);
  if (get_child_fault_count() != initial_child_fault_count) add_subprocess_dependency();
}

void track_host_dependency(const Call& call) {
  if (log_state.is_detached) return;
  // The child may be older than the call filter.
  if (call.number == SYS_wait4 || call.number == SYS_waitid) return add_subprocess_dependency();
  if (call.effect == Effect::create_path || call.effect == Effect::remove_path) {
    track_path(call.get_directory(), call.get_path(), PathUse::directory_entry);
  } else if (is_modifying_open(call.get_open_flags()) ||
             (call.treatment == Treatment::output && *call.get_path() != '\0')) {
    track_path(call.get_directory(), call.get_path(), PathUse::file);
  }
}

void add_subprocess_dependency() {
  dependency.set_reason(FixedMessage("its subprocess may have written to this host's disk"));
}

std::optional<std::string> find_host_dependency() { return dependency.get_reason(); }

}  // namespace tidemark
