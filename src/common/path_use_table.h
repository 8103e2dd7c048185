// What a node and its workers know about the uses of file locks, and of paths in the common
// directories. The table is in their shared memory. Its functions are lock-free and
// async-signal-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "common/file_digest_table.h"
#include "common/identifiers.h"

namespace tidemark {

// What a call can depend on, or a change can affect.
enum class PathAspect : uint8_t {
  // The path's existence, attributes and data. That of a directory affects all paths below it.
  contents,
  // The list of a directory's entries.
  entries,
  // Whether the path is a directory or a symbolic link.
  type,
};

// A hash of a path and an aspect, that of a lock, or one of the constants.
enum class PathKey : uint64_t {};
// Stands for all paths, when too many are in use.
inline constexpr PathKey kAnyPathKey{1};
// Stands for all files with several names.
inline constexpr PathKey kLinkedFileKey{2};
// Stands for the file locks of subprocesses, which no call reveals. It counts as a lock's key.
inline constexpr PathKey kSubprocessLockKey{3};
// `path` is absolute, and has no symbolic links.
PathKey compute_path_key(std::string_view path, PathAspect aspect);
// The key of the whole common directory `path` at a node's start.
PathKey compute_initial_state_key(std::string_view path);
// The key of an output on the own disk of the host with `host_hash`; see OutputUse.
PathKey compute_output_key(uint64_t host_hash, std::string_view path);
bool is_output_key(PathKey key);
// The key of the locks of the file with the hash `file_id`, or with `is_exclusive` that of its
// exclusive locks. To take a lock is an `access`, and to take it again in a restore is a `write`.
PathKey compute_lock_key(uint64_t file_id, bool is_exclusive);
bool is_lock_key(PathKey key);
// Whether it is a result of compute_lock_key().
bool is_locked_file_key(PathKey key);

// Python validates each such file against its source, and ignores a failure to write it.
bool is_bytecode_cache(std::string_view path);

// A *displaced* rank has run on another host than its first.
enum class PathUseKind : uint8_t {
  change,      // Any process has changed the path on one node's host.
  dependency,  // A displaced rank expects it to be equal on all hosts.
  access,      // A rank has used it in any way.
  write,       // A displaced rank has changed it.
  // A node with a rank's first start has found this state of a common directory. No table has it.
  initial_state,
};

class PathUseTable {
 public:
  struct Entry {
    PathKey key{};
    PathUseKind kind = PathUseKind::change;
    // It is 0 for a change.
    Rank rank{};
  };
  static constexpr size_t kSlotCount = 112'000;

  // Returns false if the table has no room for this kind. There is always room for the constant
  // keys.
  bool insert_entry(Entry entry);
  bool has_entry(Entry entry) const;
  bool is_full(PathUseKind kind) const;
  FileDigestTable& get_file_digests() { return file_digests_; }
  // It is incremented after each insertion by a worker.
  uint64_t get_version() const { return version_; }
  // Calls `function` with the index and the value of each entry.
  template <class Function>
  void for_each_entry(Function function) const {
    for (size_t index = 0; index < kSlotCount; ++index) {
      if (const uint64_t value = slots_[index]) function(index, unpack_entry(value));
    }
  }

  // The uses of locked files only pass through the table, so their number has no limit. Returns
  // false if the caller must wait for take_queued_entries().
  bool try_queue_entry(Entry entry);
  // Removes each queued entry, and calls `function` with it.
  template <class Function>
  void take_queued_entries(Function function) {
    if (!has_queued_entries_.exchange(false)) return;
    for (std::atomic<uint64_t>& slot : queue_slots_) {
      if (slot != 0) function(unpack_entry(slot.exchange(0)));
    }
  }

 private:
  static Entry unpack_entry(uint64_t value);
  // Returns the slot with `value`, or an empty one.
  size_t find_slot(uint64_t value) const;

  std::array<std::atomic<uint64_t>, kSlotCount> slots_{};
  std::array<std::atomic<uint32_t>, 4> counts_{};
  std::atomic<uint64_t> version_ = 0;
  std::array<std::atomic<uint64_t>, 8192> queue_slots_{};
  std::atomic<bool> has_queued_entries_ = false;
  FileDigestTable file_digests_;
};

}  // namespace tidemark
