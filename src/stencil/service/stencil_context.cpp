#include "stencil/service/stencil_context.h"

namespace tidemark {

const BlockDiff* StencilContext::find_delta_diff(ShardId shard, const LogEntry& entry) const {
  const auto* stage = std::get_if<StageEntry>(&entry);
  if (stage == nullptr || stage->diffs.size() != 1 || stage->diffs[0].home != shard) return nullptr;
  const BlockDiff& diff = stage->diffs[0].diff;
  const bool is_eligible = diff.bytes.size() >= options.min_diff_size && is_well_formed(diff) &&
                           get_delta_pages(diff) == RecordIndex(diff.bytes.get_view()).get_pages();
  return is_eligible ? &diff : nullptr;
}

ArrayWindow StencilContext::build_window(ShardId shard, uint32_t first_offset,
                                         const std::vector<InputBlock>& inputs) const {
  ArrayWindow window(first_offset);
  for (const InputBlock& input : inputs) {
    const auto [block, pages] = input.committed_pages;
    const PageMask stored = pages & protocol.get_replica(shard).get_stored_pages(block);
    if (stored == 0 || !window.contains_block(input.location)) continue;
    window.add_committed_pages(input.location, stored, store.get_block(Area::replica, block));
  }
  return window;
}

}  // namespace tidemark
