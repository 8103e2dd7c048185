#include "interpose/scratch_buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "common/posix.h"

namespace tidemark {
namespace {

std::array<std::atomic<std::byte*>, 16> idle_buffers{};

}  // namespace

ScratchBuffer::ScratchBuffer(size_t size) : size_(std::max(size, kPooledSize)) {
  if (size_ == kPooledSize) {
    for (auto& slot : idle_buffers) {
      data_ = slot.exchange(nullptr);
      if (data_ != nullptr) return;
    }
  }
  data_ = map_library_memory(size_);
}

ScratchBuffer::~ScratchBuffer() {
  if (data_ == nullptr) return;
  if (size_ == kPooledSize) {
    for (auto& slot : idle_buffers) {
      if (std::byte* expected = nullptr; slot.compare_exchange_strong(expected, data_)) return;
    }
  }
  ::munmap(data_, size_);
}

}  // namespace tidemark
