#pragma once

#include <algorithm>
#include <string>

#include "restart/system/proc_files.h"

namespace tidemark {

// Unlike for_each_line(), this allocates, and accepts lines of any length.
inline std::string read_proc_file(const char* path) {
  constexpr size_t kChunkSize = size_t{64} << 10;
  const RawFile file(path);
  std::string text;
  for (long count = 1; count > 0;) {
    const size_t size = text.size();
    text.resize(size + kChunkSize);
    count = call_kernel(SYS_read, file.get(), &text[size], kChunkSize);
    text.resize(size + std::max(count, 0L));
  }
  return text;
}

}  // namespace tidemark
