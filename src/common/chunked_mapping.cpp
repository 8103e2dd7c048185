#include "common/chunked_mapping.h"

#include <sys/resource.h>

#include <algorithm>

#include "common/check.h"
#include "common/pages.h"

namespace tidemark {
namespace {

constexpr size_t kMaxSingleChunkCount = 256;
// A group takes addresses that no chunk needs, so under a ulimit -v only vm.max_map_count justifies
// it.
constexpr size_t kMaxLimitedSingleChunkCount = 8192;
constexpr size_t kChunksPerGroup = 64;

bool is_address_space_unlimited() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY;
}

}  // namespace

ChunkedMapping::ChunkedMapping(const Layout& layout)
    : layout_(layout),
      entries_(layout.chunk_count * sizeof(std::byte*), PROT_READ | PROT_WRITE,
               MAP_PRIVATE | MAP_ANONYMOUS) {}

std::byte* ChunkedMapping::map_chunk(size_t chunk_index) const {
  TIDEMARK_CHECK(chunk_index < layout_.chunk_count);
  const std::scoped_lock lock(mutex_);
  std::atomic<std::byte*>& entry = get_entry(chunk_index);
  if (entry != nullptr) return entry;
  const size_t size = layout_.chunk_size;
  Mapping chunk;
  if (layout_.descriptor < 0) {
    chunk = Mapping(size, layout_.protection, MAP_PRIVATE | MAP_ANONYMOUS);
    const size_t small_size = chunk_index == 0 ? kHugePageSize : 0;
    if (layout_.uses_huge_pages)
      ::madvise(chunk.data() + small_size, size - small_size, MADV_HUGEPAGE);
  } else {
    if ((layout_.protection & PROT_WRITE) != 0) {
      const size_t growth_count = chunk_index * size / layout_.file_growth_size + 1;
      extend_memory_file(layout_.descriptor,
                         layout_.file_offset + growth_count * layout_.file_growth_size);
    }
    if (chunks_.size() >= kMaxLimitedSingleChunkCount ||
        (chunks_.size() >= kMaxSingleChunkCount && is_address_space_unlimited())) {
      std::byte* const address = map_chunk_group(chunk_index);
      chunks_.try_emplace(chunk_index);
      return entry = address;
    }
    chunk = Mapping::map_aligned(size, layout_.protection, layout_.descriptor,
                                 get_file_offset(chunk_index));
  }
  exclude_from_fork(chunk.data(), size);
  return entry = chunks_.emplace(chunk_index, std::move(chunk)).first->second.data();
}

std::byte* ChunkedMapping::map_chunk_group(size_t chunk_index) const {
  const size_t first_index = chunk_index - chunk_index % kChunksPerGroup;
  Mapping& group = chunk_groups_[first_index];
  if (group.data() == nullptr) {
    group = Mapping::map_aligned(kChunksPerGroup * layout_.chunk_size, layout_.protection,
                                 layout_.descriptor, get_file_offset(first_index));
    exclude_from_fork(group.data(), group.size());
  }
  return group.data() + (chunk_index - first_index) * layout_.chunk_size;
}

void ChunkedMapping::remap_chunks() const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [chunk_index, chunk] : chunks_) {
    remap_file(get_entry(chunk_index), layout_.chunk_size, layout_.protection, layout_.descriptor,
               get_file_offset(chunk_index));
  }
}

void ChunkedMapping::release_range(size_t offset, size_t size) const {
  const std::scoped_lock lock(mutex_);
  const size_t chunk_size = layout_.chunk_size;
  for (auto entry = chunks_.lower_bound(offset / chunk_size);
       size != 0 && entry != chunks_.end() && entry->first * chunk_size < offset + size;) {
    const auto& [chunk_index, chunk] = *entry;
    const size_t start = chunk_index * chunk_size;
    const size_t begin = std::max(offset, start) - start;
    const size_t end = std::min(offset + size - start, chunk_size);
    if (end - begin == chunk.size()) {
      get_entry(chunk_index) = nullptr;
      entry = chunks_.erase(entry);
      continue;
    }
    if (layout_.descriptor < 0) {
      chunk.clear_part(begin, end - begin);
    } else {
      remap_file(get_entry(chunk_index).load() + begin, end - begin, layout_.protection,
                 layout_.descriptor, get_file_offset(chunk_index) + begin);
    }
    ++entry;
  }
}

}  // namespace tidemark
