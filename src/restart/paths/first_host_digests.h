#pragma once

#include <vector>

#include "common/file_digest_table.h"

namespace tidemark {

enum class DigestComparison : uint8_t {
  equal,
  // The types and sizes are equal, but the copy has no hash of the first host's contents.
  unhashed,
  // One of the tables has had no room for the key.
  unlisted,
  different,
};

// A rank's copy of the FileDigestTable of its first host, which that host cannot send once it has
// failed.
class FirstHostDigests {
 public:
  // `table` is that of the present node, or null in a detached replay.
  void set_present_table(FileDigestTable* table) { present_table_ = table; }
  // For each checkpoint, while the program's threads are suspended. The first call copies the
  // table, and later ones on the first host add the hashes that were pending.
  void update_copy(bool is_on_first_host);
  // On the first host. Returns true once for each version of the table that the copy lacks.
  bool take_new_version();
  // Compares the two hosts' states of `key` at the starts of their nodes. It may wait until the
  // present node has read that file. It neither allocates nor uses thread-local storage.
  DigestComparison compare_digests(PathKey key) const;

 private:
  FileDigestTable* present_table_ = nullptr;
  // Never destroyed: exit handlers use paths too.
  std::vector<FileDigest>* digests_ = nullptr;
  bool has_pending_hash_ = true;
  uint64_t taken_version_ = 0;
};

}  // namespace tidemark
