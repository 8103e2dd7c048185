#include "restart/files/host_paths.h"

#include <dlfcn.h>
#include <fcntl.h>

#include <algorithm>
#include <filesystem>

#include "restart/descriptors/descriptor_table.h"
#include "restart/files/host_dependency.h"
#include "restart/files/path_changes.h"
#include "restart/files/scratch_directory.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

constexpr std::string_view kInstallationDirectories[] = {
    "/bin/", "/dev/", "/etc/", "/lib/", "/lib64/", "/opt/", "/proc/", "/sbin/", "/sys/", "/usr/"};

constinit uint64_t first_host_id = 0;
// The prefix of libtidemark, with a final slash. Never destroyed.
constinit const std::string* library_prefix = nullptr;
// TIDEMARK_COMMON_DIRECTORY, which the user declares equal on all hosts, or null. Never destroyed.
constinit const std::string* common_directory = nullptr;
// The process that has reported an unverified result.
constinit std::atomic<int> reporting_process_id = 0;

bool requires_check() {
  return log_state.is_restored && get_host_id() != first_host_id &&
         reporting_process_id != log_state.process_id &&
         get_real_process_id() == log_state.process_id;
}

void report_host_use(const FixedMessage& action) {
  reporting_process_id = log_state.process_id;
  log_state.options.report_unverified_result(
      FixedMessage("it {}, and this host's own disk may differ from that of its first host",
                   action.get_text())
          .get_text());
}

// An ancestor stands for an absent `path`.
uint64_t read_mount_id(std::string path) {
  struct statx status {};
  while (!path.empty() && call_kernel(SYS_statx, AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW,
                                      STATX_MNT_ID, &status) != 0) {
    path.resize(path.rfind('/'));
  }
  return status.stx_mnt_id;
}

bool is_common_path(const std::string& path) {
  return common_directory != nullptr && (path + '/').starts_with(*common_directory + '/') &&
         read_mount_id(path) == read_mount_id(*common_directory);
}

// `path` is absolute, and its directories are no symbolic links.
void check_entry(const std::string& path, bool is_link) {
  const std::string directory = path + '/';
  const auto is_prefix = [&](std::string_view prefix) { return directory.starts_with(prefix); };
  const bool is_installed =
      is_prefix(*library_prefix) ||
      (std::ranges::any_of(kInstallationDirectories, is_prefix) && !is_prefix("/dev/shm/"));
  if (!path.starts_with('/') || is_installed || is_scratch_path(path) ||
      is_scratch_ancestor(path) || is_common_path(path) ||
      !may_be_host_local(AT_FDCWD, is_link ? path.substr(0, path.rfind('/') + 1) : path)) {
    return;
  }
  if (requires_check()) report_host_use(FixedMessage("uses {}", path));
}

[[gnu::noinline]] void check_call_path(const Call& call) {
  const std::string path = call.get_path();
  for (size_t end = 0; end != std::string::npos;) {
    end = path.find('/', end + 1);
    const std::string entry = resolve_entry_path(call.get_directory(), path.substr(0, end).c_str());
    struct stat status {};
    call_kernel(SYS_lstat, entry.c_str(), &status);
    if (S_ISLNK(status.st_mode)) check_entry(entry, /*is_link=*/true);
  }
  check_entry(resolve_file_path(call.get_directory(), path.c_str()), /*is_link=*/false);
  check_entry(resolve_rename_target(call), /*is_link=*/true);
}

}  // namespace

void record_first_host() {
  first_host_id = get_host_id();
  Dl_info library{};
  ::dladdr(reinterpret_cast<void*>(&record_first_host), &library);
  const std::filesystem::path path = resolve_file_path(AT_FDCWD, library.dli_fname);
  library_prefix = new std::string(path.parent_path().parent_path().string() + '/');
  if (const char* directory = std::getenv("TIDEMARK_COMMON_DIRECTORY"))
    common_directory = new std::string(resolve_file_path(AT_FDCWD, directory));
}

void check_host_path(const Call& call) {
  if (!requires_check()) return;
  const long descriptor = call.number == SYS_mmap ? call.arguments[4] : call.get_descriptor();
  const bool uses_copy = is_application_descriptor(descriptor) && call.effect != Effect::close &&
                         call.number != SYS_lseek &&
                         (get_descriptor_state(static_cast<int>(descriptor)).is_host_copy ||
                          get_descriptor_state(static_cast<int>(descriptor)).is_directory_copy);
  if (*call.get_path() == '\0' && !uses_copy) return;
  if (is_inside_library_heap()) return report_host_use(FixedMessage("uses a file in a handler"));
  const LibraryScope scope;
  if (*call.get_path() != '\0') return check_call_path(call);
  check_entry(read_descriptor_path(static_cast<int>(descriptor)), /*is_link=*/false);
}

void check_host_subprocess() {
  if (requires_check()) report_host_use(FixedMessage("starts a subprocess"));
}

}  // namespace tidemark
