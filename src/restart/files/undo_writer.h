// Writes the files of the undo journal; see common/undo_record.h. Each function returns 0 once its
// file is durable, or a negated error number.
#pragma once

#include "common/undo_record.h"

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
  explicit UndoWriter(std::string directory) : directory_(std::move(directory)) {}

  // One thread at a time calls these two.
  long append_record(UndoPosition position, const UndoRecord& record);
  // Sets `link_name` to the name of a new hard link to `path`. The next record makes it durable.
  long link_file(uint64_t barrier_count, const std::string& path, std::string& link_name) const;
  // Async-signal-safe. It also succeeds if the snapshot directory has been removed.
  long write_mark(uint64_t barrier_count, const char* extension, const char* reason) const;

 private:
  std::string get_record_path(uint64_t number) const;
  // Returns a number from `number` on that was free, and whose predecessors are taken.
  uint64_t find_free_number(uint64_t number) const;
  long sync_journal() const;
  bool has_records(uint64_t barrier_count) const;
  // Calls `create` again after creating the directory, if that is missing.
  template <class Function>
  long create_entry(Function create) const;

  const std::string directory_;
  uint64_t barrier_count_ = 0;
  uint64_t next_number_ = 0;
};

}  // namespace tidemark
