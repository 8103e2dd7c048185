// Derives the undo records and the intent of a call from the present state of its files. The
// earliest record decides, so each byte and each path needs only one between two snapshots.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "restart/descriptors/descriptor_table.h"
#include "restart/files/undo_metadata.h"
#include "restart/files/undo_writer.h"
#include "restart/log/call.h"

namespace tidemark {

// For one thread at a time, inside a LibraryScope. It is valid until the next snapshot begins.
class UndoRecorder {
 public:
  // No snapshot has begun at a later barrier than `first_barrier_count`.
  UndoRecorder(UndoWriter& writer, uint64_t first_barrier_count);

  // Precedes a live output. Returns why it has no complete records, if that is so.
  std::optional<FixedMessage> record_call(UndoPosition position, const Call& call);
  // Follows that call, unless another one has begun. See describe_result() for `is_synced`.
  void finish_call(const Call& call, long result, bool is_synced);
  // If that call has the first record, or the first of a file that other hosts can see, this
  // returns its path, and whether the second holds.
  std::optional<std::pair<std::string, bool>> take_first_record() {
    return std::exchange(first_record_, std::nullopt);
  }

 private:
  // A directory, and a path in it. A rename changes the directory of a path, and on FUSE a new
  // directory may have the key of a removed one.
  using EntryKey = std::pair<FileKey, std::string>;
  struct SavedFile {
    // The bytes from this offset on need no record.
    int64_t size = 0;
    // The ends of the disjoint ranges that have one, by their offsets.
    std::map<int64_t, int64_t> ranges;
    // This process has created it.
    bool is_new = false;
  };

  void record_write(const Call& call);
  void record_open(const Call& call);
  void record_creation(const Call& call);
  void record_removal(const Call& call);
  void record_attribute(const Call& call);
  // Precedes a rename or a link that gives the file at `source` the name `target`, if the file has
  // had no undo records.
  void record_import(const std::string& source, const std::string& target);
  void record_intent(const Call& call, int descriptor);
  void write_intent(const UndoIntent& intent, int descriptor);
  // An empty file or directory has no bytes that show it to be the job's.
  void announce_creation(const std::string& path);
  void finish_creation(const Call& call, long result);
  // Precedes a call that removes or replaces the name `path`.
  void prepare_removal_result(const std::string& path);
  // Lets the next change of the failed call's files have its own records.
  void cancel_records();
  // Returns an empty string if the file needs no record, or has an unknown name.
  std::string find_path(int descriptor);
  // Saves the file's size, and those of its bytes from `begin` to `end` that have no record.
  void save_range(int descriptor, int64_t begin, int64_t end);
  // Appends `record` with the checksums of its file, if that precedes the job and is unchanged.
  void append_checked_record(UndoRecord record);
  void save_suffix(const std::string& path, int64_t offset);
  void save_bytes(int descriptor, int64_t begin, int64_t end, int64_t file_size);
  // Precedes the creation, removal or replacement of `path`.
  void save_entry(const std::string& path);
  void save_removed_file(const std::string& path, const struct stat& status);
  // Whether a rank has created the regular file at `path` since the last snapshot.
  bool is_new_file(const std::string& path, const struct stat& status) const;
  // It describes the file at `record.path`, unless the action creates that.
  void append_record(UndoRecord record);
  void check_result(long result, const std::string& path);

  UndoWriter& writer_;
  const uint64_t first_barrier_count_;
  std::string boot_id_;
  bool has_record_ = false;
  bool has_shared_record_ = false;
  std::optional<std::pair<std::string, bool>> first_record_;
  std::map<FileKey, SavedFile> files_;
  // Their modification times have a record.
  std::set<FileKey> timed_files_;
  // This process has created them, so the rollback removes them with their attributes.
  std::set<FileKey> new_directories_;
  // The names that have a record.
  std::set<EntryKey> entries_;
  // All their bytes count as the job's.
  std::set<InodeIdentity> unchecked_files_;
  // These belong to the present call.
  UndoPosition position_;
  std::optional<FixedMessage> failure_;
  bool is_creating_file_ = false;
  std::string created_path_;
  std::optional<UndoIntent> intent_;
  std::optional<UndoIntent> removal_result_;
  std::vector<UndoRecordId> call_records_;
  // The keys that it has added or changed in `files_` or `timed_files_`, and in `entries_`.
  std::vector<FileKey> call_files_;
  std::optional<EntryKey> call_entry_;
};

}  // namespace tidemark
