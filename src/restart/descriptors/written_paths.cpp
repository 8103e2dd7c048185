#include "restart/descriptors/written_paths.h"

#include <fcntl.h>

#include <climits>
#include <set>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/interface.h"
#include "restart/log/path_lock.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

constexpr size_t kMaxPathCount = size_t{1} << 16;

struct Paths {
  std::set<std::string> written;
  // See take_changed_paths().
  std::map<std::string, bool> changed;
};

// Never destroyed: exit handlers write files too.
constinit Paths* written_paths = nullptr;

template <class Function>
void access_paths(Function&& function) {
  // A signal handler has interrupted an allocation for a record, and would wait for it.
  if (is_inside_library_heap()) return;
  run_with_path_lock([&] {
    if (written_paths == nullptr) written_paths = new Paths;
    function(*written_paths);
  });
}

void insert_path(std::set<std::string>& paths, const std::string& path) {
  if (!path.empty() && paths.size() < kMaxPathCount) paths.insert(path);
}

void insert_change(Paths& paths, const std::string& path, bool is_rename_target) {
  if (path.empty() || (paths.changed.size() >= kMaxPathCount && !paths.changed.contains(path)))
    return;
  paths.changed[path] = is_rename_target;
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
  access_paths(
      [&](Paths& paths) { insert_path(paths.written, to_absolute_path(directory, path)); });
}

ChangedPaths find_changed_paths(const Call& call) {
  const auto get_path = [&](size_t index) {
    return to_absolute_path(AT_FDCWD, reinterpret_cast<const char*>(call.arguments[index]));
  };
  const auto get_relative_path = [&](size_t index) {
    return to_absolute_path(static_cast<int>(call.arguments[index]),
                            reinterpret_cast<const char*>(call.arguments[index + 1]));
  };
  if ((call.get_open_flags() & O_ACCMODE) != O_RDONLY) {
    return {.target = to_absolute_path(call.get_directory(), call.get_path())};
  }
  switch (call.number) {
    case SYS_rename:
      return {get_path(0), get_path(1)};
    case SYS_renameat:
    case SYS_renameat2:
      return {get_relative_path(0), get_relative_path(2)};
    case SYS_link:
      return {.target = get_path(1)};
    case SYS_linkat:
      return {.target = get_relative_path(2)};
    case SYS_unlink:
    case SYS_truncate:
      return {.source = get_path(0)};
    case SYS_unlinkat:
      return {.source = get_relative_path(0)};
    default:
      return {};
  }
}

void track_written_path(const Call& call) {
  const bool may_change_path = (call.get_open_flags() & O_ACCMODE) != O_RDONLY ||
                               call.number == SYS_truncate || call.effect == Effect::create_path ||
                               call.effect == Effect::remove_path;
  if (!may_change_path || get_real_process_id() != log_state.process_id) return;
  access_paths([&](Paths& paths) {
    const ChangedPaths change = find_changed_paths(call);
    insert_path(paths.written, change.target);
    insert_change(paths, change.source, /*is_rename_target=*/false);
    insert_change(paths, change.target, change.is_rename());
  });
}

std::map<std::string, bool> take_changed_paths() {
  std::map<std::string, bool> result;
  access_paths([&](Paths& paths) { result.swap(paths.changed); });
  return result;
}

std::vector<std::string> get_written_paths() {
  std::vector<std::string> result;
  access_paths(
      [&](const Paths& paths) { result.assign(paths.written.begin(), paths.written.end()); });
  return result;
}

}  // namespace tidemark
