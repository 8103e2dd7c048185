// The undo journal of a snapshot directory as the nodes use it; see common/undo_record.h. The
// functions block, and throw std::exception.
#pragma once

#include <filesystem>
#include <vector>

#include "common/posix.h"
#include "common/undo_record.h"
#include "snapshot/file.h"
#include "snapshot/process_images.h"

namespace tidemark {

inline constexpr std::string_view kGenerationExtension = ".generation";
inline constexpr std::string_view kStatesExtension = ".files";

// The contents of kBootIdPath.
std::string read_boot_id();

class UndoDirectory {
 public:
  struct Entry {
    uint64_t barrier_count = 0;
    uint64_t number = 0;
    std::filesystem::path path;
    auto operator<=>(const Entry&) const = default;
  };

  explicit UndoDirectory(const std::filesystem::path& snapshot_directory)
      : path_(snapshot_directory / kUndoDirectoryName) {}

  const std::filesystem::path& get_path() const { return path_; }
  // The files with `extension` from `first_barrier_count` on, in ascending order.
  std::vector<Entry> list_entries(std::string_view extension, uint64_t first_barrier_count) const;
  // These two throw DamagedSnapshot for a missing file or a wrong checksum.
  template <class Value>
  static Value read_value(const std::filesystem::path& path) {
    std::optional<Value> value = decode_value<Value>(read_encoding(path));
    if (!value) throw DamagedSnapshot(path.string() + " cannot be decoded");
    return std::move(*value);
  }
  static UndoRecord read_record(const Entry& entry) { return read_value<UndoRecord>(entry.path); }
  // Durably adds a file for read_value(), and returns its name.
  std::string add_entry(uint64_t barrier_count, std::string_view extension,
                        const Bytes& encoding) const;

  // Sets the journal's members of `processes`. It precedes the publication of their manifest.
  void add_generation(uint64_t barrier_count, const Bytes& file_states,
                      SnapshotProcesses& processes) const;
  bool has_generation(const SnapshotProcesses& processes) const;
  // Whether the journal is the one to which the generation's job has written, and no copy of it.
  bool is_original(const SnapshotProcesses& processes) const;
  // Precedes a rollback, after which the journal no longer leads to any later generation.
  void remove_later_generations(uint64_t barrier_count, const SnapshotProcesses& processes) const;
  // Follows the removal of the manifests that the snapshot of `barrier_count` supersedes.
  void remove_unused_entries(uint64_t barrier_count) const;
  // Removes what an earlier job without a remaining snapshot has left. Returns false if a job still
  // uses the journal. With `can_supersede`, one whose file locks do not reach this host is ended.
  bool try_remove_all_entries(bool can_supersede) const;

  // The records and the images of a removed file also apply to the copy that a rollback has made of
  // it.
  void add_recreated_file(uint64_t barrier_count, const RecreatedFile& file) const;
  std::vector<RecreatedFile> list_recreated_files() const;

  // After this, every resume from `barrier_count` or an earlier one is unverified.
  void mark_incomplete(uint64_t barrier_count, const std::string& reason) const;
  // Returns the reason of a mark that concerns a resume from `first_barrier_count`, or an empty
  // string.
  std::string find_incomplete_mark(uint64_t first_barrier_count) const;

 private:
  static Bytes read_encoding(const std::filesystem::path& path);
  std::filesystem::path generate_path(uint64_t barrier_count, std::string_view extension) const;

  const std::filesystem::path path_;
};

}  // namespace tidemark
