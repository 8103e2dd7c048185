#pragma once

#include <fcntl.h>

#include <string>

#include "common/bytes.h"
#include "common/posix.h"

namespace tidemark {

// A file of CheckpointStore, for its disk thread. The functions throw std::exception.
struct StoredFile {
  // `directory` serves the error message.
  void write_at(uint64_t offset, const Bytes& bytes, const std::string& directory);
  Bytes read_at(uint64_t offset, size_t size);
  // Dropping the base of a delta from the cache would first write it to the disk.
  Bytes read_cached(uint64_t offset, size_t size) const;
  // The advice starts the writeback of dirty pages, and drops those that have become clean.
  void limit_cache(size_t accessed_size);
  FileDescriptor open_again(int access_mode = O_RDONLY) const;

  FileDescriptor descriptor;
  uint64_t cached_bytes = 0;
};

}  // namespace tidemark
