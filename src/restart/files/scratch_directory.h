// The rank's private TMPDIR. It is process state: images contain its tree, a restore rebuilds it,
// and a replay repeats each call that changes it. If the program reaches it through a symbolic
// link, a restore moves it to the node's TMPDIR where its earlier path cannot be created.
#pragma once

#include <optional>
#include <string>

#include "common/bytes.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/files/scratch_tree.h"
#include "restart/log/call.h"
#include "restart/log/process_resource.h"

namespace tidemark {

// For the rank's first process. It has no such directory unless `path` exists.
void record_scratch_directory(const std::string& path);

// Precedes a live call. It reports a path in a location that the directory no longer has.
void check_former_scratch_paths(long number, const SystemCallArguments& arguments);

// Whether the absolute `path` is in the directory, passes no other symbolic link, and is no
// directory. A replay changes such a file as the failed process did, so it needs no record.
// Async-signal-safe.
bool is_scratch_file(std::string_view path);

// Precedes a live output that changes a path or an attribute. Returns its effect on the directory.
// It stops the log if a replay could not repeat that.
ScratchEffect find_scratch_effect(const Call& call);
// For the replay of such an output. Returns its result.
long repeat_scratch_effect(const Call& call, ScratchEffect effect);

// These follow the record of a successful output, live and in a replay. They give the entries that
// it has changed in the directory the same modification times.
void log_scratch_times(const Call& call);
void repeat_scratch_times();

// Finds what a subprocess changes in the directory.
class ScratchObserver {
 public:
  ScratchObserver();
  // Returns nothing if a replay could not repeat the changes.
  std::optional<TreeChanges> compute_changes() const;

 private:
  std::optional<ScratchTree> earlier_tree_;
};
// For the replay of that subprocess.
void repeat_scratch_changes(TreeChanges changes);

// Its restore replaces the directory's contents with the saved tree.
ProcessResource& get_scratch_resource();

}  // namespace tidemark
