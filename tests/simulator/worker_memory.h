#pragma once

#include <array>
#include <compare>
#include <map>
#include <optional>

#include "protocol/types/worker_messages.h"
#include "simulator/memory_page_store.h"
#include "simulator/program.h"
#include "simulator/scenario.h"

namespace tidemark::simulator {

struct PageAddress {
  BlockId block{};
  unsigned index = 0;
  auto operator<=>(const PageAddress&) const = default;
};

// `first_block` is that of the cell's region.
PageAddress locate_cell(BlockId first_block, const Cell& cell);

// A model worker's page copies and twins, managed as protocol/types/worker_messages.h prescribes.
// Where that contract leaves a choice, it draws one at random.
class WorkerMemory {
 public:
  // With `has_optional_pages`, a fetch requires only its first address.
  WorkerMemory(EventLoop& loop, MemoryPageStore& node_store, bool has_optional_pages = false)
      : loop_(loop), store_(node_store), has_optional_pages_(has_optional_pages) {}

  bool is_valid(PageAddress address) const;
  // Both require a valid page.
  const std::byte* read_page(PageAddress address) const;
  std::byte* write_page(PageAddress address);

  // Requests the invalid pages among `addresses`.
  FetchRequest create_fetch_request(const std::vector<PageAddress>& addresses,
                                    PageMask hot_pages = WorkerBehavior{}.hot_pages);
  void apply_fetched(const FetchRequest& request, const Fetched& reply);
  // Makes a zero page valid until the next grant, without the node's knowledge.
  void add_provisional_page(PageAddress address);
  void apply_granted(const Granted& reply);
  // Stages each page that was written since its last staging with probability `percent`.
  std::vector<StageRequest> stage_pages(unsigned percent);
  // Evicts some clean pages.
  DropRequest drop_pages();
  // Evicts all pages from `first` up to `end`, which must be clean, and reports the valid ones.
  DropRequest drop_blocks(BlockId first, BlockId end);
  // The omitted pages of the commit that follows stage_pages(100).
  std::vector<PageSet> list_omitted_pages() const;
  void finish_commit(bool may_omit_diffs = false);
  void add_exclusive_pages(const std::vector<PageSet>& page_sets);
  // Returns those of `page_sets` that were exclusive.
  std::vector<PageSet> return_pages(std::vector<PageSet> page_sets);
  // Whether an exclusive page was written since the last commit.
  bool has_exclusive_writes() const { return has_exclusive_writes_; }
  // Returns null for a page that the worker does not have.
  const std::byte* find_page(BlockId block, unsigned index) const;
  // The valid and the dirty pages, by block and index.
  std::map<std::pair<BlockId, unsigned>, Bytes> copy_usable_pages() const;

 private:
  using PageBytes = std::array<std::byte, kPageSize>;

  struct Page {
    bool is_valid = false;
    bool is_dirty = false;
    bool needs_staging = false;
    bool is_staged = false;
    // It differed from its twin when it was last staged.
    bool has_record = false;
    bool is_omitted = false;
    bool is_exclusive = false;
    // The node may still be copying the page.
    bool was_omitted = false;
    // The node may have deferred that copy.
    bool was_preserved = false;
    bool was_invalidated = false;
    bool is_provisional = false;
    // The worker's belief, which may be out of date.
    bool is_pinned = false;
    PageBytes contents{};
    // Meaningful if the page is dirty and not pinned.
    PageBytes private_twin{};
  };

  DropRequest drop_selected_pages(const std::function<bool(PageAddress)>& is_selected);
  // These two check that the node has copied the pages whose committed contents the worker gives
  // up. The first follows a reply to a request that came after the drop.
  void check_dropped_pages();
  void end_preservation(PageAddress address, Page& page);
  bool has_pin(PageAddress address) const;
  const std::byte* read_pinned_twin(PageAddress address);
  void end_pin(PageAddress address, Page& page);
  void check_pin(PageAddress address, Page& page);
  void invalidate_pages(PageSet pages);
  void copy_pages(const PageSource& source);
  StageRequest encode_pages(BlockId block, PageMask pages);

  EventLoop& loop_;
  MemoryPageStore& store_;
  bool has_optional_pages_;
  std::map<PageAddress, Page> pages_;
  std::vector<PageAddress> dropped_pages_;
  bool may_omit_diffs_ = false;
  bool has_exclusive_writes_ = false;
};

}  // namespace tidemark::simulator
