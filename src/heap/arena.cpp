#include "heap/arena.h"

#include <fmt/format.h>

#include <stdexcept>

namespace tidemark {
namespace {

// Never 0.
uint64_t compute_tag(const void* address) {
  return reinterpret_cast<uintptr_t>(address) * 0x9e3779b97f4a7c15 >> 40 | 1;
}

}  // namespace

bool is_allocated(const BlockHeader& header) {
  return header.allocation_tag == compute_tag(&header);
}

void Arena::add_memory(std::span<std::byte> memory) {
  while (!memory.empty()) {
    auto* header = reinterpret_cast<BlockHeader*>(memory.data());
    const size_t size_bytes = header->size_bytes == 0 ? memory.size() : header->size_bytes;
    if (size_bytes > memory.size() || size_bytes % kBlockHeaderSize != 0) {
      throw std::invalid_argument(
          fmt::format("the heap's block header at {} was overwritten", fmt::ptr(header)));
    }
    if (is_allocated(*header)) {
      allocated_blocks_.insert(header);
      allocated_size_ += size_bytes;
    } else {
      coalesce_free_block(memory.data(), size_bytes);
    }
    memory = memory.subspan(size_bytes);
  }
}

BlockHeader* Arena::allocate_block(size_t size_bytes) {
  if (free_blocks_by_size_.empty() || size_bytes > get_largest_free_size()) return nullptr;
  const size_t block_size = (size_bytes + 2 * kBlockHeaderSize - 1) & ~(kBlockHeaderSize - 1);
  std::byte* address = free_blocks_by_size_.lower_bound({block_size, nullptr})->second;
  const size_t remaining_size = remove_free_block(address) - block_size;
  if (remaining_size != 0) {
    new (address + block_size) BlockHeader{remaining_size};
    index_free_block(address + block_size, remaining_size);
  }
  auto* header = new (address) BlockHeader{block_size, compute_tag(address)};
  allocated_blocks_.insert(header);
  allocated_size_ += block_size;
  return header;
}

void Arena::free_block(BlockHeader* header) {
  allocated_blocks_.erase(header);
  allocated_size_ -= header->size_bytes;
  header->allocation_tag = 0;
  const std::span<std::byte> block =
      coalesce_free_block(reinterpret_cast<std::byte*>(header), header->size_bytes);
  reinterpret_cast<BlockHeader*>(block.data())->size_bytes = block.size();
}

std::span<std::byte> Arena::coalesce_free_block(std::byte* address, size_t size_bytes) {
  size_bytes += remove_free_block(address + size_bytes);
  const auto next = free_blocks_by_address_.lower_bound(address);
  if (next != free_blocks_by_address_.begin()) {
    const auto [previous_address, previous_size] = *std::prev(next);
    if (previous_address + previous_size == address) {
      address = previous_address;
      size_bytes += remove_free_block(address);
    }
  }
  index_free_block(address, size_bytes);
  return {address, size_bytes};
}

size_t Arena::get_largest_free_size() const {
  return free_blocks_by_size_.empty() ? 0 : free_blocks_by_size_.rbegin()->first - kBlockHeaderSize;
}

void Arena::index_free_block(std::byte* address, size_t size_bytes) {
  free_blocks_by_address_[address] = size_bytes;
  free_blocks_by_size_.emplace(size_bytes, address);
}

size_t Arena::remove_free_block(std::byte* address) {
  const auto entry = free_blocks_by_address_.extract(address);
  if (entry.empty()) return 0;
  free_blocks_by_size_.erase({entry.mapped(), address});
  return entry.mapped();
}

}  // namespace tidemark
