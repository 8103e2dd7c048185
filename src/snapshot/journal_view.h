// Reads a job's files as they were at a barrier, while its ranks go on changing them. Each change
// follows its undo record, so whatever was observed before a load_records() is either unchanged
// since the barrier, or has a record. The functions block, and throw std::exception.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "snapshot/job_file.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

bool is_at_or_below(std::string_view path, std::string_view ancestor);

class JournalView {
 public:
  // Where the file that had some path at the barrier is now.
  struct Location {
    // The first of them that exists. A rename may have failed, or not have begun.
    std::vector<std::string> paths;
    // It is known if a record names the file.
    std::optional<InodeIdentity> identity;
    // The file was removed, and the records have all its bytes.
    bool is_copied = false;
    // It is set if the file was a symbolic link, and a record has its target.
    std::string link_target;
    bool operator==(const Location&) const = default;
  };
  // What a record of the action restore_bytes has saved.
  struct SavedRange {
    int64_t begin = 0;
    int64_t end = 0;
    int64_t file_size = 0;
  };
  using SavedRanges = std::map<UndoDirectory::Entry, SavedRange>;

  // It also loads the ranges from `first_barrier_count` on, which may be an earlier barrier.
  JournalView(UndoDirectory journal, uint64_t barrier_count, uint64_t first_barrier_count)
      : journal_(std::move(journal)),
        barrier_count_(barrier_count),
        first_barrier_count_(first_barrier_count) {}

  const std::filesystem::path& get_journal_path() const { return journal_.get_path(); }
  // The first call lists the journal. A later one follows the ranks' heads to the new records, so
  // its time does not depend on the number of earlier ones.
  void load_records();
  Location locate_file(const std::string& path) const;
  JobFileKey resolve_key(InodeIdentity identity, const std::string& path) const {
    return key_resolver_.resolve_key(identity, path);
  }
  // Of all loaded records of the file, in ascending order.
  const SavedRanges& get_saved_ranges(const JobFileKey& key) const;
  // Returns nothing if no record since the barrier has changed the file's size or contents.
  std::optional<int64_t> find_saved_size(const JobFileKey& key) const;
  // Returns nothing if no record since the barrier names the file.
  std::optional<int64_t> find_change_time_ns(const JobFileKey& key) const;
  // Overwrites `bytes`, which were read at `offset`, with what the records have saved.
  void restore_bytes(const JobFileKey& key, int64_t offset, std::span<std::byte> bytes) const;

 private:
  // Returns the ID of the rank's preceding record.
  UndoRecordId load_record(const UndoDirectory::Entry& entry);

  const UndoDirectory journal_;
  const uint64_t barrier_count_;
  const uint64_t first_barrier_count_;
  // By rank, as they were before the last load.
  std::optional<std::vector<UndoHead>> loaded_heads_;
  // The records since the barrier that change a name, by that name.
  std::map<std::string, std::map<UndoDirectory::Entry, UndoRecord>> name_records_;
  JobFileKeyResolver key_resolver_;
  std::map<JobFileKey, SavedRanges> saved_ranges_;
  // Of each file's first record since the barrier.
  std::map<JobFileKey, std::pair<UndoDirectory::Entry, int64_t>> change_times_;
};

}  // namespace tidemark
