#include "restart/system/library_heap.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <csignal>
#include <cstdint>
#include <limits>
#include <mutex>

#include "common/posix.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// Larger blocks are mappings of their own, which return to the kernel when they are freed.
constexpr size_t kMaxPooledSize = size_t{256} << 10;
constexpr size_t kChunkSize = size_t{1} << 20;
constexpr size_t kMinBlockSize = 64;

// Precedes each address that the heap returns.
struct BlockHeader {
  std::byte* block;
  size_t size;
};

struct FreeBlock {
  FreeBlock* next;
};

// There are four sizes per power of two, all multiples of 16.
constexpr size_t round_to_size_class(size_t size) {
  const size_t step = std::bit_floor(size) / 4;
  return (size + step - 1) / step * step;
}

constexpr size_t get_class_index(size_t class_size) {
  return 4 * std::bit_width(class_size) + class_size / (std::bit_floor(class_size) / 4) % 4;
}

constinit std::mutex heap_mutex;
[[gnu::tls_model("initial-exec")]] constinit thread_local volatile bool is_inside_heap = false;
[[gnu::tls_model("initial-exec")]] constinit thread_local std::atomic<unsigned long>
    blocked_signal_mask = 0;
constinit std::array<FreeBlock*, get_class_index(kMaxPooledSize) + 1> free_lists{};
std::byte* chunk_position = nullptr;
size_t chunk_free_size = 0;

std::byte* take_pooled_block(size_t class_size) {
  if (FreeBlock*& head = free_lists[get_class_index(class_size)]; head != nullptr) {
    return reinterpret_cast<std::byte*>(std::exchange(head, head->next));
  }
  if (chunk_free_size < class_size) {
    std::byte* const chunk = map_library_memory(kChunkSize);
    if (chunk == nullptr) return nullptr;
    chunk_position = chunk;
    chunk_free_size = kChunkSize;
  }
  chunk_free_size -= class_size;
  return std::exchange(chunk_position, chunk_position + class_size);
}

}  // namespace

void lock_library_heap() {
  is_inside_heap = true;
  heap_mutex.lock();
}

void unlock_library_heap() {
  heap_mutex.unlock();
  is_inside_heap = false;
  if (blocked_signal_mask == 0) return;
  const unsigned long mask = blocked_signal_mask.exchange(0);
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, nullptr, sizeof mask);
}

void unblock_signals_after_allocation(unsigned long mask) { blocked_signal_mask |= mask; }

bool is_inside_library_heap() { return is_inside_heap; }

void* allocate_library_block(size_t size, size_t alignment) {
  if (size > std::numeric_limits<size_t>::max() / 4) return nullptr;
  alignment = std::max(alignment, sizeof(BlockHeader));
  const size_t block_size = round_to_size_class(std::max(size + alignment, kMinBlockSize));
  lock_library_heap();
  std::byte* const block =
      block_size > kMaxPooledSize ? map_library_memory(block_size) : take_pooled_block(block_size);
  unlock_library_heap();
  if (block == nullptr) return nullptr;
  std::byte* const address = block + alignment - reinterpret_cast<uintptr_t>(block) % alignment;
  reinterpret_cast<BlockHeader*>(address)[-1] = {block, block_size};
  return address;
}

void free_library_block(void* address) {
  if (address == nullptr) return;
  const auto [block, block_size] = static_cast<BlockHeader*>(address)[-1];
  // The lock also keeps a mapping from disappearing while an image copies it.
  lock_library_heap();
  if (block_size > kMaxPooledSize) {
    ::munmap(block, block_size);
  } else {
    FreeBlock*& head = free_lists[get_class_index(block_size)];
    head = new (block) FreeBlock{head};
  }
  unlock_library_heap();
}

}  // namespace tidemark
