// The files and directories that the rank has changed on a host's own disk, by their absolute paths
// without symbolic links. Checkpoints contain the table, and the log has its later changes.
// Thread-safe.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace tidemark {

enum class LocalFileState : uint8_t {
  unchanged,  // The rank has mapped the file, or has tried to remove it.
  changed,
  removed,
};

struct LocalFile {
  // See FileLocation::host_id.
  uint64_t host_id = 0;
  LocalFileState state = LocalFileState::changed;
  // st_size is negative from a write until the close() of its descriptor.
  struct stat status {};
  // A subprocess on another host may have tried to change the file since `status`.
  bool is_status_outdated = false;
  // Since the last commit, a call has reported that this lost file exists. Another process may have
  // removed it unnoticed.
  bool is_existence_assumed = false;
  // A listing has returned this lost symbolic link, so lstat() must find it too.
  bool is_listed = false;
  // For a directory that the rank has renamed, but not created.
  bool has_unknown_entries = false;
  // Before the last subprocess, this host had the result of get_enclosing_directory().
  bool had_directory = false;
  // A writable shared mapping may have changed the file since `status`.
  bool is_mapped = false;
  // The last change was that of a subprocess, or preceded the call filter.
  bool has_unlogged_change = false;
  // The log lacks the file's close(). The next checkpoint computes `contents_hash`.
  bool needs_hash = false;
  // A file with this hash on another host is an exact copy.
  std::optional<uint64_t> contents_hash;
  // Of the last attempt, by CLOCK_REALTIME_COARSE.
  int64_t removal_time_ns = 0;
  // On that later host, the rank has overwritten the first `rewritten_size` bytes.
  uint64_t rewriting_host_id = 0;
  int64_t rewritten_size = 0;
  // The first bytes, by which libraries detect the format of a file that they replace.
  std::optional<std::array<std::byte, 8>> signature;

  bool has_exact_status() const { return status.st_size >= 0 && !is_status_outdated; }
  bool is_on_earlier_host() const;
  // Whether the rank has opened this lost file for writing on this host.
  bool has_own_substitute() const;
  bool is_lost() const { return state == LocalFileState::changed && is_on_earlier_host(); }
};

using LocalFileEntry = std::pair<std::string, LocalFile>;

// Returns `path` if `file` is a directory, and otherwise its parent.
inline std::string get_enclosing_directory(const std::string& path, const LocalFile& file) {
  return S_ISDIR(file.status.st_mode) ? path : path.substr(0, path.rfind('/') + 1);
}

// The functions below require it. A signal handler would wait for the allocation that it has
// interrupted, and a child for an inherited lock.
bool can_access_local_files();
// Whether the last restore has found an entry of another host.
bool has_files_on_earlier_host();

std::optional<LocalFile> find_local_file(const std::string& path);
// Returns the entries at any depth below `directory` for which `is_selected` returns true.
std::vector<LocalFileEntry> list_local_files(
    const std::string& directory, const std::function<bool(const LocalFile&)>& is_selected,
    size_t max_count = SIZE_MAX);
// If `is_recorded`, which requires the initial thread, the log gets the entry. The record of a call
// must follow.
void store_local_file(const std::string& path, const LocalFile& file, bool is_recorded);
// Follows a successful rename, or a removal if `target` is empty. A restore repeats it from the
// record of that call.
void move_local_files(const std::string& source, const std::string& target);
// Requires the loaded records.
void restore_local_file_table();

}  // namespace tidemark
