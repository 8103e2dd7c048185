#include "protocol/replication/exclusive_pages.h"

#include <algorithm>

#include "common/check.h"

namespace tidemark {
namespace {

using PageMap = std::map<BlockId, PageMask>;

PageMask get_mask(const PageMap& map, BlockId block) {
  const auto entry = map.find(block);
  return entry == map.end() ? 0 : entry->second;
}

void add_pages(PageMap& map, PageSet pages) {
  if (pages.pages != 0) map[pages.block] |= pages.pages;
}

void remove_pages(PageMap& map, PageSet pages) {
  const auto entry = map.find(pages.block);
  if (entry != map.end() && (entry->second &= ~pages.pages) == 0) map.erase(entry);
}

void append_page_sets(const PageMap& map, std::vector<PageSet>& page_sets) {
  for (const auto& [block, pages] : map) page_sets.push_back({block, pages});
}

}  // namespace

void ExclusivePages::end_epoch() {
  waiters_.clear();
  on_recall_ = nullptr;
  for (auto& [rank, owner] : owners_) {
    owner = {.exclusive = std::move(owner.exclusive), .shared = std::move(owner.shared)};
  }
}

PageMask ExclusivePages::get_unreadable_pages(BlockId block) const {
  PageMask pages = 0;
  for (const auto& [rank, owner] : owners_) {
    pages |= get_mask(owner.exclusive, block) | get_mask(owner.returning, block);
  }
  return pages;
}

std::vector<PageSet> ExclusivePages::list_unreadable_pages(std::optional<Rank> rank) const {
  std::vector<PageSet> page_sets;
  for (const auto& [owner_rank, owner] : owners_) {
    if (owner_rank != rank.value_or(owner_rank)) continue;
    append_page_sets(owner.exclusive, page_sets);
    append_page_sets(owner.returning, page_sets);
  }
  return page_sets;
}

void ExclusivePages::await_pages(std::vector<PageSet> page_sets, Continuation continuation) {
  for (auto& [rank, owner] : owners_) {
    bool has_new_recall = false;
    for (const auto& [block, pages] : page_sets) {
      const PageMask recalled =
          pages & get_mask(owner.exclusive, block) & ~get_mask(owner.recalled, block);
      add_pages(owner.recalled, {block, recalled});
      has_new_recall |= recalled != 0;
    }
    if (has_new_recall) node_.defer_continuation(std::bind_front(on_recall_, rank));
  }
  waiters_.push_back({std::move(page_sets), std::move(continuation)});
  wake_waiters();
}

void ExclusivePages::await_shared_pages(std::vector<PageSet> page_sets, Continuation continuation) {
  for (auto& [rank, owner] : owners_) {
    for (const auto& [block, pages] : page_sets) {
      add_pages(owner.shared, {block, pages & get_mask(owner.exclusive, block)});
    }
  }
  await_pages(std::move(page_sets), std::move(continuation));
}

void ExclusivePages::record_fetch(PageSet pages) {
  for (auto& [rank, owner] : owners_) remove_pages(owner.candidates, pages);
}

PageMask ExclusivePages::get_pages(Rank rank, BlockId block) const {
  const auto owner = owners_.find(rank);
  return owner == owners_.end() ? 0 : get_mask(owner->second.exclusive, block);
}

std::vector<PageSet> ExclusivePages::list_pages(Rank rank) const {
  std::vector<PageSet> page_sets;
  if (owners_.contains(rank)) append_page_sets(owners_.at(rank).exclusive, page_sets);
  return page_sets;
}

uint64_t ExclusivePages::count_pages(Rank rank) const {
  uint64_t page_count = 0;
  for (const PageSet& pages : list_pages(rank)) page_count += tidemark::count_pages(pages.pages);
  return page_count;
}

std::vector<PageSet> ExclusivePages::list_recalled_pages(Rank rank) const {
  std::vector<PageSet> page_sets;
  if (owners_.contains(rank)) append_page_sets(owners_.at(rank).recalled, page_sets);
  return page_sets;
}

std::vector<PageSet> ExclusivePages::grant_pages(Rank rank,
                                                 const std::vector<PageSet>& eligible_pages) {
  Owner& owner = owners_[rank];
  const PageMap candidates = std::exchange(owner.candidates, {});
  // A waiter has recalled only the pages that were exclusive when it began to wait.
  if (disabled_ranks_.contains(rank) || !waiters_.empty()) return {};
  std::vector<PageSet> granted;
  for (auto [block, pages] : eligible_pages) {
    pages &= ~get_mask(owner.shared, block);
    const PageSet confirmed{block, pages & get_mask(candidates, block)};
    add_pages(owner.candidates, {block, pages & ~confirmed.pages});
    add_pages(owner.exclusive, confirmed);
    if (confirmed.pages != 0) granted.push_back(confirmed);
  }
  return granted;
}

void ExclusivePages::begin_return(Rank rank, const std::vector<PageSet>& page_sets) {
  Owner& owner = owners_.at(rank);
  for (const PageSet& pages : page_sets) {
    TIDEMARK_CHECK((pages.pages & ~get_mask(owner.exclusive, pages.block)) == 0);
    remove_pages(owner.exclusive, pages);
    remove_pages(owner.recalled, pages);
    add_pages(owner.returning, pages);
  }
}

void ExclusivePages::finish_return(Rank rank, const std::vector<PageSet>& page_sets) {
  for (const PageSet& pages : page_sets) remove_pages(owners_.at(rank).returning, pages);
  wake_waiters();
}

bool ExclusivePages::remove_worker(Rank rank) {
  const auto owner = owners_.extract(rank);
  return owner && !owner.mapped().exclusive.empty();
}

void ExclusivePages::wake_waiters() {
  waiters_.remove_if([this](Waiter& waiter) {
    std::erase_if(waiter.page_sets, [this](PageSet pages) {
      return (get_unreadable_pages(pages.block) & pages.pages) == 0;
    });
    if (!waiter.page_sets.empty()) return false;
    node_.defer_continuation(std::move(waiter.continuation));
    return true;
  });
}

}  // namespace tidemark
