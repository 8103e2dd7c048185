// What the intents since a barrier prove; see common/undo_intent.h. The functions block, and throw
// std::exception.
#pragma once

#include <map>
#include <set>

#include "common/undo_intent.h"
#include "snapshot/job_file.h"
#include "snapshot/range_set.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

class WriteEvidence {
 public:
  // An intent with its result.
  struct Change : UndoIntent {
    // The changes of one process have the same index, and are in its order.
    size_t writer_index = 0;
    // The size that `checksum` covers, which exceeds `size` after a short write.
    int64_t intended_size = 0;
    // The position among the intents of its process.
    size_t intent_index = 0;
    // It replaces `path`.
    JobFileKey key;
  };

  WriteEvidence(const UndoDirectory& journal, uint64_t barrier_count);

  bool is_cancelled(UndoRecordId record) const { return cancelled_records_.contains(record); }
  // These three take any path that the file has had. The first two ignore what the job has done to
  // a file with that identity before it has removed that.
  bool has_changes(InodeIdentity identity, const std::filesystem::path& path) const;
  bool has_created_file(InodeIdentity identity, const std::filesystem::path& path) const;
  bool has_removed_file(InodeIdentity identity, const std::filesystem::path& path) const;
  // The hashes of the handles of the files on NFS of which the job has removed a name.
  const std::set<uint64_t>& get_removed_handles() const { return removed_handles_; }
  // Whether a call that has not returned may have created a file with the last name of `path`.
  bool has_unfinished_creation(std::string_view path) const;
  // Returns the bytes of the regular file at `path` that the job has written. Those are the last
  // write to each if that matches its checksum, or if other changes make a comparison impossible.
  // Unless `is_identity_stable`, the writes to any file without a stable identity count too.
  RangeSet find_written_ranges(const std::filesystem::path& path, const struct statx& status,
                               bool is_identity_stable) const;

 private:
  // By their inodes.
  using ChangeMap = std::map<uint64_t, std::vector<Change>>;

  void load_intents(const std::filesystem::path& path, size_t writer_index);
  void discard_removed_changes(ChangeMap& changes) const;
  std::vector<const Change*> list_changes(const ChangeMap& changes, InodeIdentity identity,
                                          const std::filesystem::path& path) const;

  JobFileKeyResolver key_resolver_;
  ChangeMap changes_;
  ChangeMap creations_;
  ChangeMap removals_;
  std::set<uint64_t> removed_handles_;
  std::set<UndoRecordId> cancelled_records_;
  // The results of compute_creation_checksum().
  std::set<uint64_t> unfinished_creations_;
};

}  // namespace tidemark
