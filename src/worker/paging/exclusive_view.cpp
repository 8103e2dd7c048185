#include "worker/paging/exclusive_view.h"

#include "common/check.h"

namespace tidemark {
namespace {

// Each block is hashed once in this many barriers.
constexpr size_t kSamplePeriod = 64;

}  // namespace

void ExclusiveView::add_pages(const std::vector<PageSet>& page_sets) {
  if (page_sets.empty()) return;
  for (const auto& [block, pages] : page_sets) {
    const BlockState& state = context_.table[block];
    TIDEMARK_CHECK((pages & ~(state.valid & state.pinned)) == 0);
    blocks_.insert(block);
    context_.twins.get_before_images().forget_pages({block, pages});
    context_.log.append_pages(InputKind::exclusive_pages, {block, pages});
    context_.protection.add_exclusive_pages(block, pages);
    context_.protection.allow_writes(block, pages & state.get_accessible_pages());
  }
  context_.protection.apply_changes();
}

std::vector<PageSet> ExclusiveView::protect_pages(std::vector<PageSet> page_sets) {
  if (page_sets.empty()) return {};
  for (auto& [block, pages] : page_sets) {
    pages &= context_.table[block].exclusive;
    context_.protection.forbid_exclusive_writes(block, pages);
  }
  context_.protection.apply_changes();
  std::erase_if(page_sets, [](PageSet pages) { return pages.pages == 0; });
  return page_sets;
}

std::vector<PageSet> ExclusiveView::list_pages() const {
  std::vector<PageSet> page_sets;
  page_sets.reserve(blocks_.size());
  for (const BlockId block : blocks_) page_sets.push_back({block, context_.table[block].exclusive});
  return page_sets;
}

void ExclusiveView::remove_pages(const std::vector<PageSet>& page_sets) {
  for (const auto& [block, pages] : page_sets) {
    context_.log.append_pages(InputKind::returned_pages, {block, pages});
    context_.protection.remove_exclusive_pages(block, pages);
    stager_.record_return(block);
    context_.twins.get_before_images().set_preservation({block, pages},
                                                        stager_.is_preserving_pages());
    if (context_.table[block].exclusive == 0) blocks_.erase(block);
  }
}

void ExclusiveView::add_sampled_blocks(LoggedCommit& commit) {
  auto block = blocks_.lower_bound(next_sampled_block_);
  if (block == blocks_.end()) block = blocks_.begin();
  for (size_t count = blocks_.size() / kSamplePeriod + 1; count != 0 && block != blocks_.end();
       --count, ++block) {
    next_sampled_block_ = get_next(*block);
    const BlockState& state = context_.table[*block];
    if (state.opened == 0)
      commit.blocks.push_back(context_.recorder.describe_block(*block, state.exclusive));
  }
}

}  // namespace tidemark
