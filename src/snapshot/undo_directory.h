// The undo journal of a snapshot directory as the nodes use it; see common/undo_record.h. The
// functions block, and throw std::exception.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "common/posix.h"
#include "common/undo_record.h"
#include "snapshot/file.h"
#include "snapshot/process_images.h"

namespace tidemark {

inline constexpr std::string_view kGenerationExtension = ".generation";
inline constexpr std::string_view kStatesExtension = ".files";
inline constexpr std::string_view kChangedExtension = ".changed";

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

  UndoDirectory(const std::filesystem::path& snapshot_directory, uint64_t lineage_id)
      : snapshot_directory_(snapshot_directory),
        path_(snapshot_directory / kUndoDirectoryName / format_journal_name(lineage_id)) {}

  const std::filesystem::path& get_snapshot_directory() const { return snapshot_directory_; }
  const std::filesystem::path& get_path() const { return path_; }
  // The journal of this lineage in another snapshot directory.
  UndoDirectory get_journal_in(const std::filesystem::path& snapshot_directory) const {
    return {snapshot_directory, std::stoull(path_.filename(), nullptr, 16)};
  }
  // Creates the journal durably and privately, unless it exists.
  void create_directory() const;
  // The files with `extension` from `first_barrier_count` on, in ascending order.
  std::vector<Entry> list_entries(std::string_view extension, uint64_t first_barrier_count) const;
  // `id` must name a record.
  Entry get_record_entry(UndoRecordId id) const;
  // These two throw DamagedSnapshot for a missing file or a wrong checksum.
  template <class Value>
  static Value read_value(const std::filesystem::path& path) {
    std::optional<Value> value = decode_value<Value>(read_encoding(path));
    if (!value) throw DamagedSnapshot(path.string() + " cannot be decoded");
    return std::move(*value);
  }
  static UndoRecord read_record(const Entry& entry);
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
  // Removes the marks of the files that were created before a barrier.
  void remove_created_marks(uint64_t end_barrier_count) const;
  // Whether a rollback has kept a directory that the job has not created again.
  bool has_kept_marks() const;
  // Follows a publication, after which no job of another lineage can publish. It keeps the journals
  // of `kept_lineage_ids`.
  void remove_other_journals(const std::set<uint64_t>& kept_lineage_ids) const;

  // The program has run to its end. It has no effect without a journal.
  void mark_finished() const;
  // Precedes a rollback that changes a file. Throws if that would discard a finished job's results.
  void check_unfinished() const;
  // Precedes the start of a resumed job's workers.
  void remove_finished_mark() const;

  // The records and the images of a removed file also apply to the copy that a rollback has made of
  // it.
  void add_recreated_file(uint64_t barrier_count, const RecreatedFile& file) const;
  std::vector<RecreatedFile> list_recreated_files() const;

  // After this, every resume from `barrier_count` or an earlier one is unverified.
  void mark_incomplete(uint64_t barrier_count, const std::string& reason) const;
  // After this, the job is unverified until the next rollback, which compares its files again.
  void mark_changed_file(uint64_t barrier_count, const std::string& reason) const;
  // These return the reason of a mark that concerns a resume from `first_barrier_count`, or an
  // empty string. The second includes the marks of changed files.
  std::string find_incomplete_mark(uint64_t first_barrier_count) const;
  std::string find_unverified_mark(uint64_t first_barrier_count) const;

 private:
  static Bytes read_encoding(const std::filesystem::path& path);
  std::filesystem::path generate_path(uint64_t barrier_count, std::string_view extension) const;
  void add_mark(uint64_t barrier_count, std::string_view extension,
                const std::string& reason) const;

  std::filesystem::path snapshot_directory_;
  std::filesystem::path path_;
};

}  // namespace tidemark
