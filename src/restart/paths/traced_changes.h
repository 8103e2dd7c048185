#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <span>

#include "restart/paths/path_arguments.h"
#include "restart/paths/path_walk.h"

namespace tidemark {

// The paths outside shared file systems that traced processes were about to change, with their
// earlier states. Only a comparison with the present state shows which of those calls have had an
// effect. The tracer adds the paths, and the rank takes them. Its storage is zero until it is used.
class TracedChanges {
 public:
  // Precedes a call with `entry` as its target. It neither allocates nor uses thread-local storage.
  void add_entry(const PathEntry& entry, PathAccess access);
  // The tracer brackets each call that may change a path with these two.
  void begin_call(int thread_id);
  void end_call(int thread_id);
  bool is_empty() const { return storage_.size == 0; }

  using Visitor = std::function<void(const PathEntry& entry, PathAccess access)>;
  // Calls `visit` with the present entry of each changed path, while the tracer may add more.
  // `visit_mode` gets the regular files of which only the mode has changed. Returns false if some
  // paths have had no room.
  [[nodiscard]] bool visit_changes(const Visitor& visit, const Visitor& visit_mode = {}) const;
  // Calls visit_changes(), and forgets all paths. It does nothing if `may_be_writing` says that a
  // traced process may still be inside a call.
  [[nodiscard]] bool take_changes(bool (*may_be_writing)(), const Visitor& visit,
                                  const Visitor& visit_mode = {});
  // Calls visit_changes() while traced processes may run. Unless a call is in progress, it keeps
  // only the unchanged files, which a process may still write through a descriptor.
  [[nodiscard]] bool take_finished_changes(const Visitor& visit);
  // For a process that cannot compare the paths, because they are on another host.
  void clear_entries() { storage_.size = storage_.has_overflowed = 0; }

  // The part of this object that has its entries, which may be copied to the same part of an empty
  // object in another process.
  std::span<std::byte> get_bytes();

 private:
  struct Storage {
    std::atomic<uint64_t> size = 0;
    std::atomic<uint64_t> has_overflowed = 0;
    std::array<char, size_t{4} << 20> entries{};
  };

  std::atomic<bool> is_locked_ = false;
  // The threads that are inside a call. A count above the capacity never decreases.
  std::array<int, 256> calling_threads_{};
  std::atomic<size_t> call_count_ = 0;
  // A command that appends to a few files in a loop needs only one entry for each.
  std::array<size_t, 256> recent_hashes_{};
  Storage storage_;
};

}  // namespace tidemark
