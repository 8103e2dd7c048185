// Enters a rank's uses of the common directories in its node's PathUseTable, from which the job
// finds their conflicts; see protocol/types/path_uses.h.
#pragma once

#include "common/path_use_table.h"
#include "restart/paths/first_host_digests.h"
#include "restart/paths/path_arguments.h"
#include "restart/paths/path_walk.h"

namespace tidemark {

// Its methods neither allocate nor use thread-local storage. They are thread-safe.
class CommonPathRecorder {
 public:
  CommonPathRecorder() = default;
  // `digests` may be null. Otherwise a displaced rank must not depend on their differences.
  CommonPathRecorder(PathUseTable* table, Rank rank, const FirstHostDigests* digests = nullptr)
      : table_(table), rank_(rank), digests_(digests) {}

  // The other methods require it.
  bool has_table() const { return table_ != nullptr; }

  // These precede a call with `entry`, which is in a common directory. The first is for a rank on
  // its first host. The second is for any other, and returns null, or a relative clause that tells
  // why the result is unverified.
  void record_access(const PathEntry& entry, PathAccess access) const;
  const char* record_displaced_access(const PathEntry& entry, PathAccess access) const;
  // A rank without the digests of its first host uses a path in the common directory `directory`.
  void record_directory_dependency(std::string_view directory) const {
    insert_key(compute_initial_state_key(directory), PathUseKind::dependency);
  }
  // A displaced rank changes `entry` on this host.
  void record_write(const PathEntry& entry, PathAccess access) const;

 private:
  void insert_key(PathKey key, PathUseKind kind) const;

  PathUseTable* table_ = nullptr;
  Rank rank_{};
  const FirstHostDigests* digests_ = nullptr;
};

}  // namespace tidemark
