// Collects the uses of paths in the common directories on one node: the changes that any process
// makes on this host, from inotify, and what the workers have entered in the PathUseTable.
#pragma once

#include <sys/inotify.h>

#include <filesystem>
#include <map>
#include <set>

#include "common/posix.h"
#include "protocol/types/path_uses.h"

namespace tidemark {

class CommonDirectoryWatcher {
 public:
  // A directory that cannot be watched counts as changed. `table` maps the PathUseTable, and
  // `observer` is the node's incarnation.
  CommonDirectoryWatcher(const std::vector<std::string>& directories, Mapping table,
                         uint64_t observer);

  // Returns each use once, but that of a locked file again after each new lock. The kernel queues
  // an event before the call that caused it returns, so the result covers all completed changes.
  // They are in the table too.
  std::vector<PathUse> take_new_uses();

  // See CommonFileHasher::get_directory_hashes(). It precedes the start of any worker.
  void set_directory_hashes(const std::map<std::string, uint64_t>& hashes);
  // A rank has its first start on this node, so second starts elsewhere need the same directories.
  void record_initial_states();

 private:
  // With `is_new`, the entries that exist already count as created.
  void watch_tree(const std::filesystem::path& directory, bool is_new);
  void read_events();
  void handle_event(const inotify_event& event);
  void record_event(const std::filesystem::path& path, uint32_t mask);
  void record_creation(const std::filesystem::path& path, bool is_directory);
  void record_file_change(const std::filesystem::path& path);
  void record_change(const std::filesystem::path& path, PathAspect aspect);
  void record_key(PathKey key, std::string description);

  const Mapping mapping_;
  PathUseTable& table_ = *reinterpret_cast<PathUseTable*>(mapping_.data());
  const uint64_t observer_;
  timespec start_time_{};
  FileDescriptor inotify_;
  // A directory has several paths after a rename, or through bind mounts.
  std::map<int, std::set<std::filesystem::path>> directories_;
  std::map<PathKey, PathUse> initial_states_;
  std::vector<PathUse> new_uses_;
  uint64_t table_version_ = 0;
  std::vector<bool> is_slot_taken_;
  bool has_warned_ = false;
};

}  // namespace tidemark
