#pragma once

#include <vector>

#include "common/file_digest_table.h"

namespace tidemark {

// A rank's copy of the FileDigestTable of its first host, which that host cannot send once it has
// failed.
class FirstHostDigests {
 public:
  // `table` is that of the present node, or null in a detached replay.
  void set_present_table(const FileDigestTable* table) { present_table_ = table; }
  // For each checkpoint, while the program's threads are suspended. The first call copies the
  // table, and later ones on the first host add the hashes that were pending.
  void update_copy(bool is_on_first_host);
  // Whether the two hosts have differed in `key` at the starts of their nodes. It may wait until
  // the present node has read that file. It neither allocates nor uses thread-local storage.
  bool has_difference(PathKey key) const;

 private:
  const FileDigestTable* present_table_ = nullptr;
  // Never destroyed: exit handlers use paths too.
  std::vector<FileDigest>* digests_ = nullptr;
  bool has_pending_hash_ = true;
};

}  // namespace tidemark
