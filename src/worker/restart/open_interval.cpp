#include "worker/restart/open_interval.h"

namespace tidemark {
namespace {

OpenInterval::BlockWrites encode_block(const WorkerContext& context, PageSet pages) {
  OpenInterval::BlockWrites writes{{pages.block, 0}};
  for_each_page(pages.pages, [&](unsigned index) {
    const size_t offset = writes.records.size();
    writes.records.resize(offset + kRecordCapacity);
    const size_t size =
        encode_masked_record(context.space.get_alias(to_page(pages.block, index)),
                             context.twins.get_twin(pages.block, index), &writes.records[offset]);
    writes.records.resize(offset + size);
    if (size == 0) return;
    writes.pages.pages |= get_page_bit(index);
    writes.record_sizes.push_back(static_cast<uint16_t>(size));
  });
  writes.records.shrink_to_fit();
  return writes;
}

}  // namespace

std::vector<OpenInterval::BlockWrites> encode_uncommitted_writes(WorkerContext& context,
                                                                 std::span<const BlockId> blocks) {
  std::vector<OpenInterval::BlockWrites> writes;
  for (const BlockId block : blocks) {
    const BlockState& state = context.table[block];
    const PageMask dirty_pages = state.get_dirty_pages();
    if (dirty_pages == 0) continue;
    context.twins.expand_twins(block, dirty_pages);
    OpenInterval::BlockWrites block_writes;
    // A pinned twin is valid only if its pin outlasts the comparison.
    for (PageMask pinned_pages = ~state.pinned; pinned_pages != state.pinned;) {
      pinned_pages = state.pinned;
      if (const PageMask pages = dirty_pages & pinned_pages)
        context.node_pages.wait_for_pending_diffs({block, pages});
      block_writes = encode_block(context, {block, dirty_pages});
      context.twins.end_cleared_pins(block);
    }
    if (block_writes.pages.pages != 0) writes.push_back(std::move(block_writes));
  }
  return writes;
}

}  // namespace tidemark
