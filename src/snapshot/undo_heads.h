// The last record and marks of each rank; see common/undo_record.h. The functions block, and throw
// std::exception.
#pragma once

#include "snapshot/file.h"
#include "snapshot/undo_directory.h"

namespace tidemark {

class UndoHeads {
 public:
  explicit UndoHeads(const UndoDirectory& journal) : path_(journal.get_path() / kUndoHeadsName) {}

  // Keeps the contents of an existing file.
  void create_file() const;
  // By rank. Throws DamagedSnapshot if the file is missing.
  std::vector<UndoHead> read_heads() const;
  // Precedes the removal of `record`, whose name is `id`.
  void remove_record(UndoRecordId id, const UndoRecord& record) const;

 private:
  const std::filesystem::path path_;
};

}  // namespace tidemark
