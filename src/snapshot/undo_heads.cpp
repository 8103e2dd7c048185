#include "snapshot/undo_heads.h"

#include <fcntl.h>

#include <cstddef>

namespace tidemark {
namespace {

// The file may end inside a head, or before it.
UndoHead read_head(const FileDescriptor& file, uint32_t rank, const std::string& path) {
  UndoHead head;
  check_system_call(::pread(file.get(), &head, sizeof head, get_head_offset(rank)), path);
  return head;
}

}  // namespace

void UndoHeads::create_file() const { File(path_, O_WRONLY | O_CREAT).sync_to_disk(); }

std::vector<UndoHead> UndoHeads::read_heads() const {
  const FileDescriptor file = open_trusted_file(path_);
  const auto size = static_cast<int64_t>(File(file, path_).get_size());
  std::vector<UndoHead> heads;
  for (uint32_t rank = 0; get_head_offset(rank) < size; ++rank)
    heads.push_back(read_head(file, rank, path_));
  return heads;
}

void UndoHeads::remove_record(UndoRecordId id, const UndoRecord& record) const {
  const FileDescriptor file(
      check_system_call(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), path_));
  // A rank may have failed between a record and the update of its head.
  if (read_head(file, record.rank, path_).last_record != id) return;
  const off_t offset = get_head_offset(record.rank) + off_t{offsetof(UndoHead, last_record)};
  check_system_call(::pwrite(file.get(), &record.previous, sizeof record.previous, offset), path_);
  check_system_call(::fdatasync(file.get()), path_);
}

}  // namespace tidemark
