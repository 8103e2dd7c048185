#pragma once

#include <sys/uio.h>

#include <atomic>
#include <span>
#include <vector>

#include "restart/log/record.h"

namespace tidemark {

// Buffers the records that the input log has not taken yet. It never calls malloc(). Thread-safe.
class RecordWriter {
 public:
  // Maps a buffer that images omit, so a restored process calls it again. Throws std::system_error.
  void map_buffer(size_t capacity_bytes);

  // The data is the first `record.data_size` bytes of `segments`. Returns false if it does not fit.
  [[nodiscard]] bool append_record(const CallRecord& record, std::span<const iovec> segments = {});
  std::vector<std::byte> take_records();
  size_t get_size() const { return size_.load(std::memory_order_relaxed); }

  // Whether a signal handler has interrupted one of the other functions on the calling thread.
  static bool is_interrupted();

 private:
  class Lock;

  std::atomic_flag is_locked_;
  std::byte* buffer_ = nullptr;
  size_t capacity_ = 0;
  std::atomic<size_t> size_ = 0;
};

}  // namespace tidemark
