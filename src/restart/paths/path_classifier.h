// Decides whether a path means the same on this host as on a rank's first one. The four classes of
// such paths are described in docs/reference/files.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "restart/log/log_state.h"
#include "restart/paths/changed_paths.h"
#include "restart/paths/common_path_recorder.h"
#include "restart/paths/mount_table.h"
#include "restart/paths/path_arguments.h"
#include "restart/paths/path_walk.h"

namespace tidemark {

// What the rank's first process has found. The paths are absolute, and have no symbolic links.
struct FirstHost {
  MountTable mounts;
  std::string working_directory;
  // The parent of the directory that contains libtidemark.
  std::string installation_prefix;
  std::vector<std::string> common_directories;
  // The same directories as the user has named them, possibly through symbolic links.
  std::vector<std::string> declared_directories;
  // These two are empty if the rank has none; see descriptors/scratch_root.h.
  std::string scratch_directory;
  std::string scratch_link;
  // The process is a second start, and the first one may have run on another host.
  bool is_displaced_start = false;
};

// The statfs::f_type of the entry, or of its deepest existing ancestor.
long read_file_system_type(const PathEntry& entry);
// Whether `path` belongs to the kernel or to a runtime library, and stores no data of the program.
bool is_transient_path(std::string_view path);

// Its methods neither allocate nor use thread-local storage. They are thread-safe.
class PathClassifier {
 public:
  // `recorder` may be null. Otherwise it gets the common paths of all calls.
  PathClassifier(FirstHost first_host, const ChangedPaths& changed_paths,
                 const CommonPathRecorder* recorder = nullptr);

  // Returns nothing if all entries on the way to `path` are in a class. Otherwise it returns what
  // the process does, as in "uses /tmp/data, which ...". See PathWalk for the parameters.
  std::optional<FixedMessage> check_path(int process_id, int directory, std::string_view path,
                                         PathAccess access, bool follows_link = true) const;

  // Like check_path(), but for a rank on its first host, which only records its common paths.
  void record_common_path(int process_id, int directory, std::string_view path, PathAccess access,
                          bool follows_link) const;
  // A subprocess of a displaced rank writes to its `descriptor`, which it may have opened with
  // O_RDWR.
  void record_common_write(int process_id, int descriptor) const;
  // Whether the node watches `entry` for changes, as a part of a common directory.
  bool is_watched_entry(const PathEntry& entry, PathAccess access) const;
  // Whether `path`, which has no symbolic links, is below a common directory, in any mount.
  bool is_common_path(std::string_view path) const;

  // In a restored process. `path` is empty if that cannot create the scratch directory.
  void set_scratch_directory(const std::string& path) { first_host_.scratch_directory = path; }

 private:
  // Returns null, or a relative clause that tells why `entry` is in no class.
  const char* check_entry(const PathEntry& entry, PathAccess access) const;
  void record_directory_dependencies(const PathEntry& entry, PathAccess access) const;
  bool is_required_directory(const PathEntry& entry) const;
  bool is_common_link(const PathEntry& entry) const;
  bool is_common_entry(const PathEntry& entry) const;
  bool is_installed_entry(const PathEntry& entry, PathAccess access) const;
  bool is_change_missing(const PathEntry& entry, PathAccess access) const;

  FirstHost first_host_;
  std::vector<std::string> installation_directories_;
  const ChangedPaths& changed_paths_;
  const CommonPathRecorder* recorder_;
};

}  // namespace tidemark
