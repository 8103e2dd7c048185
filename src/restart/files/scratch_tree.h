// A copy of a directory tree in memory. No function follows a symbolic link or enters a mount.
#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/fields.h"

namespace tidemark {

// What turns one tree into another.
struct TreeChanges {
  struct NewEntry {
    std::string path;
    uint32_t mode = 0;
    int64_t modification_time_ns = 0;
    std::string contents;

    TIDEMARK_FIELDS(path, mode, modification_time_ns, contents)
  };

  // A directory follows its entries.
  std::vector<std::string> removed_paths;
  // A directory precedes its entries. It may exist, with other attributes.
  std::vector<NewEntry> new_entries;

  // Returns the reason of a failure.
  [[nodiscard]] std::optional<std::string> apply_changes() const;

  TIDEMARK_FIELDS(removed_paths, new_entries)
};

void set_modification_time(const std::string& path, int64_t time_ns);

class ScratchTree {
 public:
  // Copies the entries below `root`, which may be absent. Returns why that is not possible.
  [[nodiscard]] std::optional<std::string> save_entries(const std::string& root,
                                                        int64_t max_size_bytes);
  // Makes the entries below `root` equal to the saved ones. It keeps the files that are unchanged.
  // Returns the reason of a failure.
  [[nodiscard]] std::optional<std::string> restore_entries(const std::string& root) const;

  // Follows a move of the root; see relocate_scratch_path().
  void relocate_entries();

  // It counts the root.
  size_t get_entry_count() const { return entries_.size(); }
  // Returns nothing if the changes involve a hard link, more than `max_size_bytes`, or an entry for
  // whose earlier status `is_in_use` returns true.
  std::optional<TreeChanges> compute_changes(const ScratchTree& earlier_tree, size_t max_size_bytes,
                                             bool (*is_in_use)(const struct stat&)) const;

  struct Entry {
    std::string path;
    struct stat status {};
    // The bytes of a regular file, or the target of a symbolic link.
    std::vector<std::byte> contents;
    // For a hard link: the earlier entry that has the contents.
    std::string original_path;
  };

 private:
  // The root is first, and each directory precedes its entries.
  std::vector<Entry> entries_;
};

}  // namespace tidemark
