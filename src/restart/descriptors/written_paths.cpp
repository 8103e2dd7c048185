#include "restart/descriptors/written_paths.h"

#include <fcntl.h>

#include <algorithm>
#include <climits>
#include <set>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/interface.h"
#include "restart/log/path_lock.h"
#include "restart/paths/path_arguments.h"
#include "restart/system/library_heap.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr size_t kMaxPathCount = size_t{1} << 16;

// Never destroyed: exit handlers write files too.
constinit std::set<std::string>* written_paths = nullptr;

template <class Function>
void access_paths(Function&& function) {
  // A signal handler has interrupted an allocation for a record, and would wait for it.
  if (is_inside_library_heap()) return;
  run_with_path_lock([&] {
    if (written_paths == nullptr) written_paths = new std::set<std::string>;
    function(*written_paths);
  });
}

}  // namespace

std::string to_absolute_path(int directory, const char* path) {
  if (path[0] == '/') return path;
  if (directory != AT_FDCWD)
    return fmt::format("{}/{}", get_descriptor_path(directory).get_text(), path);
  std::string working_directory(PATH_MAX, '\0');
  call_kernel(SYS_getcwd, working_directory.data(), working_directory.size());
  return fmt::format("{}/{}", working_directory.c_str(), path);
}

void add_written_path(int directory, const char* path) {
  // A child may have inherited the mutex locked.
  if (get_real_process_id() != log_state.process_id) return;
  access_paths([&](std::set<std::string>& paths) {
    if (paths.size() < kMaxPathCount) paths.insert(to_absolute_path(directory, path));
  });
}

void track_written_path(const Call& call) {
  if ((call.get_open_flags() & O_ACCMODE) != O_RDONLY) {
    return add_written_path(call.get_directory(), call.get_path());
  }
  if (call.effect != Effect::create_path && call.effect != Effect::remove_path) return;
  // The second path is the new name from a rename or a link.
  const PathArguments arguments(call.number, call.arguments);
  if (arguments.get_paths().size() != 2) return;
  const PathArgument& target = arguments.get_paths().back();
  add_written_path(target.directory, reinterpret_cast<const char*>(target.address));
}

std::vector<std::string> get_written_paths() {
  std::vector<std::string> result;
  access_paths(
      [&](const std::set<std::string>& paths) { result.assign(paths.begin(), paths.end()); });
  return result;
}

std::optional<std::string> find_other_name(int descriptor, const std::string& removed_path) {
  const std::string directory = removed_path.substr(0, removed_path.rfind('/') + 1);
  std::vector<std::string> paths = get_written_paths();
  for_each_entry(directory.c_str(), [&](const char* name) { paths.push_back(directory + name); });
  const FileIdentity identity = get_identity(get_descriptor_status(descriptor).status);
  const auto path = std::ranges::find_if(paths, [&](const std::string& name) {
    struct stat status {};
    return call_kernel(SYS_lstat, name.c_str(), &status) == 0 && get_identity(status) == identity &&
           !is_unlinked_nfs_path(name);
  });
  return path != paths.end() ? std::optional(*path) : std::nullopt;
}

}  // namespace tidemark
