#include "restart/files/kept_directories.h"

#include <fcntl.h>

#include <atomic>
#include <map>

#include "restart/files/path_changes.h"
#include "restart/files/undo_writer.h"
#include "restart/log/library_scope.h"
#include "restart/system/library_heap.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct KeptDirectories {
  std::string journal_directory;
  // The marks that this process has not yet found to be removed.
  std::map<std::string, std::atomic<bool>> is_marked;
  std::atomic<size_t> mark_count = 0;
};

// Never destroyed: exit handlers make system calls too.
constinit KeptDirectories* kept_directories = nullptr;

bool has_marks() { return kept_directories != nullptr && kept_directories->mark_count != 0; }

// Returns the path of the directory's mark, or an empty string.
std::string find_mark(const std::string& path) {
  struct statx status {};
  if (call_kernel(SYS_statx, AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME,
                  &status) != 0) {
    return {};
  }
  const auto mark =
      kept_directories->is_marked.find(format_kept_mark(path, get_inode_identity(status)));
  if (mark == kept_directories->is_marked.end() || !mark->second) return {};
  std::string mark_path = kept_directories->journal_directory + "/" + mark->first;
  revalidate_inode(AT_FDCWD, kept_directories->journal_directory.c_str());
  if (call_kernel(SYS_access, mark_path.c_str(), F_OK) == 0) return mark_path;
  if (mark->second.exchange(false)) --kept_directories->mark_count;
  return {};
}

}  // namespace

void load_kept_directories(const std::string& journal_directory) {
  // A suspended thread may still refer to the previous object.
  auto* const directories = new KeptDirectories{journal_directory};
  for_each_entry(journal_directory.c_str(), [&](std::string_view name) {
    if (name.starts_with(kKeptMarkPrefix)) directories->is_marked[std::string(name)] = true;
  });
  directories->mark_count = directories->is_marked.size();
  kept_directories = directories;
}

bool is_hidden_path(const Call& call) {
  if (!has_marks()) return false;
  const LibraryScope scope;
  return !find_mark(resolve_call_path(call)).empty();
}

long omit_hidden_entries(const Call& call, long size) {
  if (!has_marks() || is_inside_library_heap()) return size;
  const LibraryScope scope;
  const std::string directory = read_descriptor_path(call.get_descriptor()) + "/";
  auto* const entries = reinterpret_cast<char*>(call.arguments[1]);
  long visible_size = 0;
  dirent64 entry{};
  for (long offset = 0; offset < size; offset += entry.d_reclen) {
    std::memcpy(&entry, entries + offset, offsetof(dirent64, d_name));
    if ((entry.d_type == DT_DIR || entry.d_type == DT_UNKNOWN) &&
        !find_mark(directory + (entries + offset + offsetof(dirent64, d_name))).empty()) {
      continue;
    }
    std::memmove(entries + visible_size, entries + offset, entry.d_reclen);
    visible_size += entry.d_reclen;
  }
  return visible_size;
}

std::optional<long> execute_in_hidden_directory(const Call& call) {
  if (!has_marks() || *call.get_path() == '\0' || is_inside_library_heap()) return std::nullopt;
  const LibraryScope scope;
  const std::string path = resolve_call_path(call);
  for (size_t end = path.find('/', 1); end != std::string::npos; end = path.find('/', end + 1)) {
    if (!find_mark(path.substr(0, end)).empty()) return -ENOENT;
  }
  if (call.number != SYS_mkdir && call.number != SYS_mkdirat)
    return !find_mark(path).empty() ? std::optional<long>(-ENOENT) : std::nullopt;
  // The user may have removed the directory, and the new one may reuse its inode.
  const long result = call_kernel(SYS_mkdir, path.c_str(), call.arguments[call.path_index + 1]);
  const std::string mark_path = find_mark(path);
  return !mark_path.empty() && call_kernel(SYS_unlink, mark_path.c_str()) == 0 ? 0 : result;
}

}  // namespace tidemark
