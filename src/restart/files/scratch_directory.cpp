#include "restart/files/scratch_directory.h"

#include <fcntl.h>

#include <cstring>
#include <ranges>
#include <vector>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/files/path_changes.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct ScratchEntry {
  std::string path;
  struct stat status {};
  // The bytes of a regular file, or the target of a symbolic link.
  std::string contents;
};

class ScratchDirectory final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void discard_saved_state() override;
  void restore_state(ReplayMode mode) override;

 private:
  std::vector<ScratchEntry>* saved_entries_ = nullptr;
};

constinit ScratchDirectory scratch_directory;

// A directory precedes its entries.
std::vector<ScratchEntry> list_entries() {
  std::vector<ScratchEntry> entries;
  const auto add_entries = [&](const std::string directory) {
    for_each_entry(directory.c_str(), [&](std::string_view name) {
      ScratchEntry entry{fmt::format("{}/{}", directory, name)};
      if (name != "." && name != ".." &&
          call_kernel(SYS_lstat, entry.path.c_str(), &entry.status) == 0) {
        entries.push_back(std::move(entry));
      }
    });
  };
  if (scratch_root != nullptr) add_entries(*scratch_root);
  for (size_t index = 0; index < entries.size(); ++index) {
    if (S_ISDIR(entries[index].status.st_mode)) add_entries(entries[index].path);
  }
  return entries;
}

bool read_contents(ScratchEntry& entry) {
  auto& [path, status, contents] = entry;
  if (S_ISDIR(status.st_mode)) return true;
  contents.resize(status.st_size);
  if (S_ISLNK(status.st_mode))
    return call_kernel(SYS_readlink, path.c_str(), contents.data(), contents.size()) > 0;
  if (!S_ISREG(status.st_mode) || status.st_nlink != 1) return false;
  const long descriptor = call_kernel(SYS_open, path.c_str(), O_RDONLY | O_CLOEXEC);
  const long size = call_kernel(SYS_read, descriptor, contents.data(), contents.size());
  call_kernel(SYS_close, descriptor);
  return size == status.st_size;
}

long create_entry(ScratchEntry& entry) {
  auto& [path, status, contents] = entry;
  if (S_ISDIR(status.st_mode)) return call_kernel(SYS_mkdir, path.c_str(), S_IRWXU);
  if (S_ISLNK(status.st_mode)) return call_kernel(SYS_symlink, contents.c_str(), path.c_str());
  const long descriptor = call_kernel(SYS_open, path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0);
  if (descriptor < 0) return descriptor;
  const iovec segment{contents.data(), contents.size()};
  const long result =
      write_segments(static_cast<int>(descriptor), {&segment, 1}, contents.size(), 0);
  call_kernel(SYS_close, descriptor);
  return result;
}

void check_result(const std::string& path, long result) {
  if (result >= 0) return;
  fail_replay(FixedMessage("its scratch path {} cannot be restored: {}", path,
                           std::strerror(static_cast<int>(-result))));
}

}  // namespace

void record_scratch_directory() {
  const char* path = std::getenv("TIDEMARK_SCRATCH_DIRECTORY");
  const std::string resolved_path = path == nullptr ? "" : resolve_directory(AT_FDCWD, path);
  if (!resolved_path.empty()) scratch_root = new std::string(resolved_path);
}

bool is_scratch_call(const Call& call) {
  if (scratch_root == nullptr) return false;
  const LibraryScope scope;
  if (*call.get_path() == '\0') return is_scratch_path(read_descriptor_path(call.get_descriptor()));
  const bool follows_link =
      call.effect != Effect::create_path && call.effect != Effect::remove_path;
  return is_scratch_path(follows_link ? resolve_file_path(call.get_directory(), call.get_path())
                                      : resolve_call_path(call));
}

std::optional<std::string> ScratchDirectory::save_state() {
  delete std::exchange(saved_entries_, new auto(list_entries()));
  int64_t total_size = 0;
  for (ScratchEntry& entry : *saved_entries_) {
    total_size += entry.status.st_size;
    if (total_size > kMaxSavedContentsSize)
      return fmt::format("{} has over {} bytes", *scratch_root, kMaxSavedContentsSize);
    if (!read_contents(entry))
      return fmt::format("{} is unreadable, a special file or a hard link", entry.path);
  }
  return std::nullopt;
}

void ScratchDirectory::discard_saved_state() {
  if (saved_entries_ != nullptr) saved_entries_->clear();
}

void ScratchDirectory::restore_state(ReplayMode mode) {
  if (mode != ReplayMode::attached) return;
  if (scratch_root == nullptr) return;
  call_kernel(SYS_mkdir, scratch_root->c_str(), S_IRWXU);
  check_result(*scratch_root, call_kernel(SYS_access, scratch_root->c_str(), W_OK));
  const std::vector<ScratchEntry> present_entries = list_entries();
  for (const auto& [path, status, contents] : std::views::reverse(present_entries)) {
    check_result(path, call_kernel(S_ISDIR(status.st_mode) ? SYS_rmdir : SYS_unlink, path.c_str()));
  }
  for (ScratchEntry& entry : *saved_entries_) check_result(entry.path, create_entry(entry));
  for (const auto& [path, status, contents] : std::views::reverse(*saved_entries_)) {
    if (!S_ISLNK(status.st_mode)) call_kernel(SYS_chmod, path.c_str(), status.st_mode & ALLPERMS);
    const timespec times[] = {status.st_atim, status.st_mtim};
    call_kernel(SYS_utimensat, AT_FDCWD, path.c_str(), times, AT_SYMLINK_NOFOLLOW);
  }
  discard_saved_state();
}

uint64_t hash_scratch_directory() {
  const LibraryScope scope;
  uint64_t hash = 0;
  for (ScratchEntry& entry : list_entries()) {
    if (entry.status.st_size <= kMaxSavedContentsSize) read_contents(entry);
    hash += std::hash<std::string>()(
        fmt::format("{}/{}/{}", entry.path, entry.status.st_mode, entry.contents));
  }
  return hash;
}

ProcessResource& get_scratch_resource() { return scratch_directory; }

}  // namespace tidemark
