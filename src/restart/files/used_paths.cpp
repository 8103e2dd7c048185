#include "restart/files/used_paths.h"

#include <fcntl.h>

#include <map>

#include "interpose/system_calls.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/descriptors/written_paths.h"
#include "restart/files/path_changes.h"
#include "restart/files/undo_interface.h"
#include "restart/log/path_lock.h"
#include "restart/paths/path_arguments.h"
#include "restart/system/library_heap.h"

namespace tidemark {
namespace {

using UsedPaths = std::map<std::string, FileUse>;

// Never destroyed: exit handlers open files too.
constinit UsedPaths* used_paths = nullptr;

template <class Function>
void access_used_paths(Function&& function) {
  // A child may have inherited the mutex locked. The ID is 0 before the call filter.
  const bool is_child = log_state.process_id != 0 && get_real_process_id() != log_state.process_id;
  if (is_child || is_inside_library_heap()) return;
  run_with_path_lock([&] {
    if (used_paths == nullptr) used_paths = new UsedPaths;
    function(*used_paths);
  });
}

const char* get_path_text(const PathArgument& argument) {
  return argument.address == 0 ? "" : reinterpret_cast<const char*>(argument.address);
}

void remove_used_path(const Call& call, const PathArgument& argument) {
  access_used_paths([&](UsedPaths& paths) {
    for (const std::string& path :
         {to_absolute_path(argument.directory, get_path_text(argument)), resolve_call_path(call)}) {
      paths.erase(path);
    }
  });
}

// Returns false for an exempt path.
bool insert_path(UsedPaths& paths, const std::string& path, FileUse use) {
  if (is_exempt_path(path)) return false;
  FileUse& known_use = paths[path];
  known_use = std::max(known_use, use);
  return true;
}

// `resolve_name` returns the path without symbolic links.
template <class Resolver>
void add_both_names(int directory, const char* path, FileUse use, Resolver resolve_name) {
  access_used_paths([&](UsedPaths& paths) {
    const std::string absolute_path = to_absolute_path(directory, path);
    // A symbolic link in the scratch directory may lead out of it.
    if (!insert_path(paths, absolute_path, use) && !is_scratch_path(absolute_path)) return;
    // A pipe or an unlinked file has no name to compare.
    const std::string name = resolve_name();
    if (name.starts_with('/') && !name.ends_with(" (deleted)") && !is_unlinked_nfs_path(name))
      insert_path(paths, name, use);
  });
}

}  // namespace

// An image has the scratch directory and the modules of Tidemark's Python package, and Python
// writes its bytecode again when it needs it.
bool is_exempt_path(const std::string& path) {
  const size_t name_offset = path.rfind('/') + 1;
  const bool is_bytecode = path.ends_with("/__pycache__") ||
                           std::string_view(path).substr(0, name_offset).ends_with("/__pycache__/");
  const bool is_own_module = path.find("/share/tidemark/python/") != std::string::npos;
  return is_bytecode || is_own_module || is_scratch_path(path) ||
         is_within_directory(path, "/proc") || is_within_directory(path, "/sys");
}

void add_used_path(int directory, const char* path, FileUse use) {
  access_used_paths([&](UsedPaths& paths) {
    insert_path(paths,
                *path == '\0' ? read_descriptor_path(directory) : to_absolute_path(directory, path),
                use);
  });
}

void add_open_files() {
  for (const int descriptor : list_application_descriptors()) {
    if (!S_ISREG(get_descriptor_status(descriptor).status.st_mode)) continue;
    const bool is_input = (call_kernel(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY;
    // A descriptor that the program has only inherited may be the log file of another program.
    if (descriptor <= STDERR_FILENO || !is_inherited(descriptor) || is_descriptor_used(descriptor))
      add_used_path(descriptor, "", is_input ? FileUse::input : FileUse::output);
  }
}

void track_used_paths(const Call& call, long result) {
  if (call.number == SYS_openat) {
    const int flags = call.get_open_flags();
    if ((flags & (O_DIRECTORY | O_PATH)) != 0) return;
    return add_both_names(call.get_directory(), call.get_path(),
                          is_modifying_open(flags) ? FileUse::output : FileUse::input,
                          [&] { return read_descriptor_path(static_cast<int>(result)); });
  }
  if (call.number == SYS_truncate) {
    return add_both_names(AT_FDCWD, call.get_path(), FileUse::output,
                          [&] { return resolve_directory(AT_FDCWD, call.get_path()); });
  }
  if (call.effect != Effect::create_path && call.effect != Effect::remove_path) return;
  const PathArguments arguments(call.number, call.arguments);
  const std::span<const PathArgument> paths = arguments.get_paths();
  if (call.effect == Effect::remove_path && !paths.empty()) remove_used_path(call, paths.front());
  // The second path is the new name from a rename or a link.
  if (paths.size() != 2) return;
  add_both_names(paths[1].directory, get_path_text(paths[1]), FileUse::tree, [&] {
    return call.effect == Effect::remove_path ? resolve_rename_target(call)
                                              : resolve_call_path(call);
  });
}

std::string format_used_paths() {
  std::string text;
  access_used_paths([&](UsedPaths& paths) {
    for (const auto& [path, use] : paths)
      text += fmt::format("{}{}{}", static_cast<char>(use), path, '\0');
  });
  return text;
}

}  // namespace tidemark
