#include "channel/node_memory.h"

#include <fcntl.h>

#include "common/path_use_table.h"

namespace tidemark {
namespace {

constexpr size_t kChunkStride = std::size(kAreas) * kChunkSize;
constexpr uint32_t kBlocksPerChunk = kChunkSize / kBlockSize;

}  // namespace

NodeMemory::NodeMemory(int descriptor, int protection)
    : file_(check_system_call(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "F_DUPFD_CLOEXEC")),
      states_(kInitialFileSize, protection, MAP_SHARED, descriptor),
      areas_({.chunk_count = kAddressSpaceSize / kChunkSize * std::size(kAreas),
              .protection = protection,
              .descriptor = file_.get(),
              .file_offset = kInitialFileSize,
              .file_growth_size = kChunkStride}) {}

size_t NodeMemory::get_offset(Area area, BlockId block) {
  const size_t offset = to_index(block) * kBlockSize;
  return kInitialFileSize + offset / kChunkSize * kChunkStride + to_index(area) * kChunkSize +
         offset % kChunkSize;
}

size_t NodeMemory::get_file_size(size_t end_offset) {
  return kInitialFileSize + (end_offset + kChunkSize - 1) / kChunkSize * kChunkStride;
}

Mapping NodeMemory::map_node_state() const {
  return {sizeof(SharedNodeState), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(),
          kNodeStateOffset};
}

Mapping NodeMemory::map_path_use_table() const {
  static_assert(kPathUseOffset + sizeof(PathUseTable) <= kBlockStateOffset);
  return {sizeof(PathUseTable), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), kPathUseOffset};
}

void NodeMemory::free_page_tables(BlockRange blocks) const {
  const uint32_t end = to_index(blocks.end);
  for (uint32_t index = to_index(blocks.begin); index < end;) {
    const uint32_t block_count = std::min(end - index, kBlocksPerChunk - index % kBlocksPerChunk);
    for (const Area area : kAreas) {
      areas_.release_range(get_offset(area, BlockId{index}) - kInitialFileSize,
                           block_count * kBlockSize);
    }
    index += block_count;
  }
}

void NodeMemory::free_blocks(BlockRange blocks) const {
  const uint32_t end = to_index(blocks.end);
  for (uint32_t index = to_index(blocks.begin); index < end;) {
    const size_t chunk_count = index % kBlocksPerChunk == 0 ? (end - index) / kBlocksPerChunk : 0;
    if (chunk_count != 0) {
      punch_hole(file_.get(), get_file_size(index * kBlockSize), chunk_count * kChunkStride);
      index += chunk_count * kBlocksPerChunk;
      continue;
    }
    const uint32_t block_count = std::min(end - index, kBlocksPerChunk - index % kBlocksPerChunk);
    for (const Area area : kAreas) {
      punch_hole(file_.get(), get_offset(area, BlockId{index}), block_count * kBlockSize);
    }
    index += block_count;
  }
  free_page_tables(blocks);
  punch_hole(file_.get(), kBlockStateOffset + to_index(blocks.begin) * sizeof(SharedBlockState),
             blocks.size() * sizeof(SharedBlockState));
}

}  // namespace tidemark
