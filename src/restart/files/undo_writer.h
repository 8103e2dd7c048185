// Writes the files of the undo journal; see common/undo_record.h. Each function returns 0 once its
// file is durable, or a negated error number.
#pragma once

#include <optional>

#include "common/undo_intent.h"
#include "restart/files/undo_metadata.h"

namespace tidemark {

// Discards what an NFS client has cached of a file or a directory that another host has changed.
void revalidate_inode(int descriptor, const char* path);

struct UndoPosition {
  // The barriers whose release this node has seen, and at which the rank has arrived.
  uint64_t barrier_count = 0;
  // The rank has arrived at the next one, whose release other nodes may have seen.
  bool is_in_barrier = false;
};

class UndoWriter {
 public:
  UndoWriter(std::string directory, uint32_t rank)
      : directory_(std::move(directory)),
        heads_path_(directory_ + "/" + kUndoHeadsName),
        rank_(rank) {}

  // One thread at a time calls the functions up to remove_created_mark().
  long append_record(UndoPosition position, UndoRecord record);
  UndoRecordId get_last_record() const { return last_record_.value_or(UndoRecordId{}); }
  // The next write_intents() writes it.
  void add_intent(UndoIntent intent, uint64_t barrier_count);
  long write_intents(bool is_durable);
  // Follows the beginning of a snapshot, whose rollback reads only the later files of intents.
  void close_intents();
  // These three concern the mark of a created file, which need not be durable.
  void add_created_mark(const FileKey& key, const std::string& file_path,
                        uint64_t barrier_count) const;
  std::optional<uint64_t> find_created_mark(const FileKey& key) const;
  void remove_created_mark(InodeIdentity identity) const;
  // Async-signal-safe. It also succeeds if the snapshot directory has been removed.
  long write_mark(uint64_t barrier_count, const char* extension, const char* reason) const;
  // Returns once the node has stored the mark on all members, or `is_cancelled()`.
  // Async-signal-safe.
  long replicate_mark(uint64_t barrier_count, const char* extension, const char* reason,
                      bool (*is_cancelled)()) const;
  bool is_on_own_disk() const;

 private:
  std::string get_record_path(uint64_t number) const;
  std::string get_created_mark_path(InodeIdentity identity) const;
  // Returns a number from `number` on that was free, and whose predecessors are taken.
  uint64_t find_free_number(uint64_t number) const;
  long sync_journal() const;
  long open_entry(const char* path, int flags) const;
  // Sets one member of this rank's UndoHead. Async-signal-safe.
  template <class Value>
  long write_head(size_t member_offset, Value value) const;
  long read_last_record();
  bool has_records(uint64_t barrier_count) const;
  // Calls `create` again after creating the directory, if that is missing.
  template <class Function>
  long create_entry(Function create) const;

  const std::string directory_;
  const std::string parent_path_ = directory_.substr(0, directory_.rfind('/'));
  const std::string heads_path_;
  const uint32_t rank_;
  // It is read from the head, because a predecessor of this process may have written it.
  std::optional<UndoRecordId> last_record_;
  uint64_t barrier_count_ = 0;
  uint64_t next_number_ = 0;
  // It is empty until the first intent of a file.
  std::string intents_path_;
  bool is_intents_name_durable_ = false;
  std::string pending_intents_;
};

}  // namespace tidemark
