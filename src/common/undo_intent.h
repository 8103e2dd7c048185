// The evidence by which a rollback tells the job's bytes from those of other programs. A process
// appends an intent to its file B-ID.intents before each creation of a file, and each change of its
// contents. It is durable by then, unless the changed file is on the host's own disk.
#pragma once

#include "common/undo_record.h"

namespace tidemark {

inline constexpr const char* kIntentsExtension = ".intents";
inline constexpr size_t kMaxIntentPrefixSize = 256;

enum class IntentKind : uint8_t {
  write,
  // A write at the end of the file, which is `offset` or later.
  append,
  // The file ends at `offset`.
  truncation,
  // Whatever the range contains counts as the job's.
  unchecked,
  // The `offset`, `size` and `is_complete` of the preceding intent, whose call has returned.
  result,
  // The call of the preceding intent has failed.
  failure,
  // The call of `record` has failed, so the rollback must not apply that.
  cancellation,
  // A call will create a regular file or a directory. `checksum` is compute_creation_checksum().
  creation,
  // Such a call has returned, and has created the file with `identity` unless that is zero.
  creation_result,
  // A call has removed the last name of the file with `identity`, which has no birth time. Any
  // program's next file may get that identity, so the earlier intents no longer prove anything.
  // On NFS each removal has it, with the hash of the file's handle as `checksum`, and with
  // `identity` only in the former case. The client keeps an open file under the name .nfsNUMBER.
  removal_result,
};

struct UndoIntent {
  IntentKind kind = IntentKind::write;
  // It is zero in the intents of a rollback.
  uint64_t barrier_count = 0;
  // It is zero if each mount numbers the inodes itself.
  InodeIdentity identity;
  int64_t offset = 0;
  int64_t size = 0;
  uint64_t checksum = 0;
  // The first bytes of a write that extends its file. They identify a partial one.
  std::string prefix;
  // The whole change is durable, and precedes the process's next intent.
  bool is_complete = false;
  UndoRecordId record;
  // Of the file, if `identity` has no birth time. It leads the reader to the file system.
  std::string path;
  TIDEMARK_FIELDS(kind, barrier_count, identity, offset, size, checksum, prefix, is_complete,
                  record, path)
};

// The job may rename an ancestor of `path`, so only its last name counts.
inline uint64_t compute_creation_checksum(std::string_view path) {
  return compute_name_checksum(path.substr(path.rfind('/')));
}

// It precedes each encoded intent. A crash may leave an incomplete last one.
struct IntentHeader {
  uint64_t size = 0;
  uint64_t checksum = 0;
};

inline std::string encode_intent(const UndoIntent& intent) {
  const Bytes encoding = encode_value(intent);
  const IntentHeader header{encoding.size(), compute_record_checksum(encoding)};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header)
      .append(reinterpret_cast<const char*>(encoding.data()), encoding.size());
}

}  // namespace tidemark
