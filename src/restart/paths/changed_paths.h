#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace tidemark {

// The hashes of the host-local paths that a rank has changed. They show that a directory is not
// equal on all hosts although it should be. Async-signal-safe and thread-safe.
class ChangedPaths {
 public:
  // `is_local` tells a change on this host from one that a replay omits.
  void record_change(std::string_view path, bool is_local);
  // Unlike another change, it does not matter on a host that has such a directory.
  void record_directory_creation(std::string_view path, bool is_local);
  // A change may have left a directory or a symbolic link at `path`.
  void record_irregular_file(std::string_view path, bool is_local);
  // This host's file at `path` no longer depends on earlier changes.
  void record_replacement(std::string_view path);
  // In a restored process.
  void mark_changes_missing();

  bool has_irregular_file(std::string_view path) const;

  // Whether this host may lack a change of `path`, of the list of its entries, or of any path below
  // it, or a directory or symbolic link that the rank has put there.
  bool is_change_missing(std::string_view path) const;
  bool is_entry_change_missing(std::string_view directory) const;
  bool is_descendant_change_missing(std::string_view directory) const;
  bool is_irregular_file_missing(std::string_view path) const;

 private:
  static constexpr size_t kSlotCount = size_t{1} << 17;

  void record_ancestors(std::string_view path, bool is_local);
  // Returns the slot with `key`, an empty slot, or kSlotCount if the table is too full.
  size_t find_slot(uint64_t key) const;
  void insert_key(uint64_t key, bool is_missing);
  bool is_key_missing(uint64_t key) const;

  // Zero, or a key whose lowest bit tells whether the change is missing.
  std::array<std::atomic<uint64_t>, kSlotCount> slots_{};
  std::atomic<bool> has_overflowed_ = false;
  std::atomic<bool> is_overflow_missing_ = false;
};

}  // namespace tidemark
