#include "simulator/worker_memory.h"

#include "common/check.h"

namespace tidemark::simulator {
namespace {

PageMask get_source_pages(const PageSource& source) {
  TIDEMARK_CHECK((source.replica_pages & source.cache_pages) == 0);
  TIDEMARK_CHECK(((source.replica_pages | source.cache_pages) & source.zero_pages) == 0);
  TIDEMARK_CHECK((source.pinned_pages & ~(source.replica_pages | source.zero_pages)) == 0);
  return source.replica_pages | source.cache_pages | source.zero_pages;
}

}  // namespace

PageAddress locate_cell(BlockId first_block, const Cell& cell) {
  return {BlockId{to_index(first_block) + static_cast<uint32_t>(cell.offset / kBlockSize)},
          static_cast<unsigned>(cell.offset % kBlockSize / kPageSize)};
}

bool WorkerMemory::is_valid(PageAddress address) const {
  const auto entry = pages_.find(address);
  return entry != pages_.end() && entry->second.is_valid;
}

const std::byte* WorkerMemory::read_page(PageAddress address) const {
  TIDEMARK_CHECK(is_valid(address));
  return pages_.at(address).contents.data();
}

std::byte* WorkerMemory::write_page(PageAddress address) {
  TIDEMARK_CHECK(is_valid(address));
  Page& page = pages_.at(address);
  has_exclusive_writes_ |= page.is_exclusive;
  if (page.is_exclusive) {
    loop_.count_branch("exclusive: untracked write");
    return page.contents.data();
  }
  if (std::exchange(page.was_omitted, false)) store_.finish_background_diffs(address.block);
  page.is_omitted = false;
  if (!page.is_dirty) {
    if (loop_.get_random().draw_chance(30)) check_pin(address, page);
    if (!page.is_pinned) page.private_twin = page.contents;
  }
  page.is_dirty = true;
  page.needs_staging = true;
  return page.contents.data();
}

FetchRequest WorkerMemory::create_fetch_request(const std::vector<PageAddress>& addresses,
                                                PageMask hot_pages) {
  std::map<BlockId, FetchRequest::Item> items;
  const bool allows_pins = loop_.get_random().draw_chance(80);
  for (const PageAddress address : addresses) {
    const Page& page = pages_[address];
    if (page.is_valid) continue;
    FetchRequest::Item& item = items[address.block];
    item.block = address.block;
    item.pages |= get_page_bit(address.index);
    item.hot_pages |= get_page_bit(address.index) & (page.was_invalidated ? kAllPages : hot_pages);
    if (allows_pins && !page.is_dirty) item.pinnable_pages |= get_page_bit(address.index);
    if (has_optional_pages_ && address != addresses.front())
      item.optional_pages |= get_page_bit(address.index);
  }
  FetchRequest request;
  for (const auto& [block, item] : items) {
    const bool is_awaited = block == addresses.front().block || loop_.get_random().draw_chance(70);
    (is_awaited ? request.items : request.prefetched_items).push_back(item);
  }
  return request;
}

void WorkerMemory::apply_fetched(const FetchRequest& request, const Fetched& reply) {
  check_dropped_pages();
  std::map<BlockId, FetchRequest::Item> missing;
  for (const FetchRequest::Item& item : request.items) missing[item.block] = item;
  for (const PageSource& source : reply.sources) {
    FetchRequest::Item& item = missing[source.block];
    const PageMask pages = get_source_pages(source);
    TIDEMARK_CHECK((pages & ~item.pages) == 0);
    TIDEMARK_CHECK((source.pinned_pages & ~item.pinnable_pages) == 0);
    item.pages &= ~pages;
    copy_pages(source);
  }
  for (const auto& [block, item] : missing) {
    TIDEMARK_CHECK((item.pages & ~item.optional_pages) == 0);
    if (item.pages != 0) loop_.count_branch("exclusive: read-ahead refused");
  }
}

void WorkerMemory::add_provisional_page(PageAddress address) {
  Page& page = pages_[address];
  page.is_valid = page.is_provisional = true;
}

void WorkerMemory::apply_granted(const Granted& reply) {
  for (auto& [address, page] : pages_) {
    if (std::exchange(page.is_provisional, false))
      invalidate_pages({address.block, get_page_bit(address.index)});
  }
  for (const PageSet& pages : reply.invalid_pages) invalidate_pages(pages);
  for (const PageSource& source : reply.refreshed_pages) {
    TIDEMARK_CHECK(source.pinned_pages == 0);
    invalidate_pages({source.block, get_source_pages(source)});
    if (loop_.get_random().draw_chance(10)) continue;
    loop_.count_branch("worker: refreshed pages");
    copy_pages(source);
  }
}

std::vector<StageRequest> WorkerMemory::stage_pages(unsigned percent) {
  std::map<BlockId, PageMask> selected_pages;
  for (auto& [address, page] : pages_) {
    if (!page.needs_staging || !loop_.get_random().draw_chance(percent)) continue;
    page.needs_staging = false;
    page.is_omitted =
        may_omit_diffs_ && page.is_pinned && !page.is_staged && loop_.get_random().draw_chance(90);
    if (page.is_omitted) continue;
    page.is_staged = true;
    selected_pages[address.block] |= get_page_bit(address.index);
  }
  std::vector<StageRequest> requests;
  requests.reserve(selected_pages.size());
  for (const auto& [block, pages] : selected_pages) requests.push_back(encode_pages(block, pages));
  return requests;
}

DropRequest WorkerMemory::drop_pages() {
  return drop_selected_pages([this](PageAddress) { return !loop_.get_random().draw_chance(60); });
}

DropRequest WorkerMemory::drop_blocks(BlockId first, BlockId end) {
  for (auto entry = pages_.lower_bound({first, 0});
       entry != pages_.end() && entry->first.block < end; ++entry) {
    TIDEMARK_CHECK(!entry->second.is_exclusive);
    if (entry->second.was_omitted) store_.finish_background_diffs(entry->first.block);
  }
  // The node must not rely on a drop of the pages that it has invalidated.
  std::erase_if(pages_, [&](const auto& entry) {
    return first <= entry.first.block && entry.first.block < end && !entry.second.is_valid;
  });
  return drop_selected_pages(
      [&](PageAddress address) { return first <= address.block && address.block < end; });
}

DropRequest WorkerMemory::drop_selected_pages(const std::function<bool(PageAddress)>& is_selected) {
  DropRequest request;
  std::erase_if(pages_, [&](const auto& entry) {
    if (entry.second.is_dirty || entry.second.is_exclusive || !is_selected(entry.first))
      return false;
    if (entry.second.was_omitted) store_.finish_background_diffs(entry.first.block);
    if (entry.second.was_preserved) dropped_pages_.push_back(entry.first);
    if (request.pages.empty() || request.pages.back().block != entry.first.block) {
      request.pages.push_back({entry.first.block, 0});
    }
    request.pages.back().pages |= get_page_bit(entry.first.index);
    return true;
  });
  return request;
}

std::map<std::pair<BlockId, unsigned>, Bytes> WorkerMemory::copy_usable_pages() const {
  std::map<std::pair<BlockId, unsigned>, Bytes> copies;
  for (const auto& [address, page] : pages_) {
    if (page.is_valid || page.is_dirty)
      copies[{address.block, address.index}] = Bytes::copy_from(page.contents);
  }
  return copies;
}

std::vector<PageSet> WorkerMemory::list_omitted_pages() const {
  std::vector<PageSet> page_sets;
  for (const auto& [address, page] : pages_) {
    if (!page.is_omitted) continue;
    if (page_sets.empty() || page_sets.back().block != address.block) {
      page_sets.push_back({address.block});
    }
    page_sets.back().pages |= get_page_bit(address.index);
  }
  return page_sets;
}

const std::byte* WorkerMemory::find_page(BlockId block, unsigned index) const {
  const auto entry = pages_.find({block, index});
  return entry == pages_.end() ? nullptr : entry->second.contents.data();
}

void WorkerMemory::check_dropped_pages() {
  for (const PageAddress address : std::exchange(dropped_pages_, {}))
    TIDEMARK_CHECK(store_.find_deferred_page(address.block, address.index) == nullptr);
}

void WorkerMemory::finish_commit(bool may_omit_diffs) {
  check_dropped_pages();
  may_omit_diffs_ = may_omit_diffs;
  has_exclusive_writes_ = false;
  for (auto& [address, page] : pages_) {
    page.is_staged = false;
    if (std::exchange(page.has_record, false)) end_preservation(address, page);
    page.was_preserved |= page.is_omitted;
    page.was_omitted |= std::exchange(page.is_omitted, false);
    if (std::exchange(page.is_dirty, false)) check_pin(address, page);
  }
}

void WorkerMemory::add_exclusive_pages(const std::vector<PageSet>& page_sets) {
  for (const PageSet& pages : page_sets) {
    for_each_page(pages.pages, [&](unsigned index) {
      Page& page = pages_.at({pages.block, index});
      TIDEMARK_CHECK(page.is_valid && page.is_pinned && !page.is_exclusive);
      page.is_exclusive = true;
    });
  }
}

std::vector<PageSet> WorkerMemory::return_pages(std::vector<PageSet> page_sets) {
  for (PageSet& pages : page_sets) {
    for_each_page(pages.pages, [&](unsigned index) {
      const auto page = pages_.find({pages.block, index});
      if (page != pages_.end() && std::exchange(page->second.is_exclusive, false)) {
        page->second.was_omitted = page->second.was_preserved = true;
      } else {
        pages.pages &= ~get_page_bit(index);
      }
    });
  }
  std::erase_if(page_sets, [](PageSet pages) { return pages.pages == 0; });
  return page_sets;
}

bool WorkerMemory::has_pin(PageAddress address) const {
  return (store_.get_pinned_pages(address.block) & get_page_bit(address.index)) != 0;
}

void WorkerMemory::end_preservation(PageAddress address, Page& page) {
  if (std::exchange(page.was_preserved, false))
    TIDEMARK_CHECK(store_.find_deferred_page(address.block, address.index) == nullptr);
}

const std::byte* WorkerMemory::read_pinned_twin(PageAddress address) {
  if (const std::byte* before_image = store_.find_deferred_page(address.block, address.index)) {
    TIDEMARK_CHECK(pages_.at(address).was_preserved);
    return before_image;
  }
  store_.finish_background_diffs(address.block);
  if (!has_pin(address)) loop_.count_branch("worker: twin from Area::twin");
  return store_.get_mapped_page(has_pin(address) ? Area::replica : Area::twin, address.block,
                                address.index);
}

void WorkerMemory::end_pin(PageAddress address, Page& page) {
  if (!std::exchange(page.is_pinned, false) || !page.is_dirty) return;
  page.needs_staging |= std::exchange(page.is_omitted, false);
  std::memcpy(page.private_twin.data(), read_pinned_twin(address), kPageSize);
}

void WorkerMemory::check_pin(PageAddress address, Page& page) {
  if (!has_pin(address)) end_pin(address, page);
}

void WorkerMemory::invalidate_pages(PageSet pages) {
  for (auto entry = pages_.lower_bound({pages.block, 0});
       entry != pages_.end() && entry->first.block == pages.block; ++entry) {
    if ((pages.pages & get_page_bit(entry->first.index)) == 0) continue;
    TIDEMARK_CHECK(!entry->second.is_exclusive);
    end_pin(entry->first, entry->second);
    entry->second.is_valid = false;
    entry->second.was_invalidated = true;
  }
}

void WorkerMemory::copy_pages(const PageSource& source) {
  static constexpr PageBytes kZeroPage{};
  if (store_.get_discard_count(source.block) != source.discard_count) {
    return loop_.count_branch("worker: source discarded before the copy");
  }
  for_each_page(get_source_pages(source), [&](unsigned index) {
    const PageMask bit = get_page_bit(index);
    const Area area = (source.replica_pages & bit) != 0 ? Area::replica : Area::cache;
    const std::byte* incoming = (source.zero_pages & bit) != 0
                                    ? kZeroPage.data()
                                    : store_.get_mapped_page(area, source.block, index);
    const PageAddress address{source.block, index};
    Page& page = pages_[address];
    end_preservation(address, page);
    if (page.is_dirty) {
      loop_.count_branch("worker: merged into a dirty page");
      merge_page(incoming, page.contents.data(), page.private_twin.data());
    } else {
      std::memcpy(page.contents.data(), incoming, kPageSize);
    }
    page.is_valid = true;
    page.is_pinned = (source.pinned_pages & bit) != 0 && has_pin(address);
  });
}

StageRequest WorkerMemory::encode_pages(BlockId block, PageMask pages) {
  static thread_local std::vector<std::byte> output(kMaxBlockDiffSize);
  static thread_local std::vector<std::byte> checked_output(kMaxBlockDiffSize);
  // The few cells of a page would rarely get a checked record on account of its size.
  constexpr unsigned kMaxCheckedSizePercent = 10'000;
  Random& random = loop_.get_random();
  BlockDiffWriter writer(output);
  BlockDiffWriter checked_writer(checked_output);
  for_each_page(pages, [&](unsigned index) {
    const PageAddress address{block, index};
    Page& page = pages_.at(address);
    check_pin(address, page);
    const std::byte* twin = page.is_pinned ? read_pinned_twin(address) : page.private_twin.data();
    if (page.is_pinned && random.draw_chance(80)) {
      loop_.count_branch("worker: delta record");
      writer.add_delta(index, page.contents.data(), twin,
                       random.draw_one_of({DeltaEffort::fastest, DeltaEffort::smallest}));
    } else if (random.draw_chance(80)) {
      writer.add_masked_and_checked(index, page.contents.data(), twin, DeltaEffort::smallest,
                                    kMaxCheckedSizePercent, checked_writer);
    } else {
      writer.add_masked(index, page.contents.data(), twin);
    }
    page.has_record = (writer.get_pages() & get_page_bit(index)) != 0;
  });
  const auto finish_diff = [&](BlockDiffWriter& finished, std::span<const std::byte> bytes) {
    return BlockDiff{block, finished.get_pages(), Bytes::copy_from(bytes.first(finished.finish()))};
  };
  return {pages, finish_diff(writer, output), finish_diff(checked_writer, checked_output)};
}

}  // namespace tidemark::simulator
