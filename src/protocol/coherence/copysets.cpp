#include "protocol/coherence/copysets.h"

namespace tidemark {

void Copysets::add_subscriber(NodeId node, PageSet pages, PageMask pushed_pages) {
  Subscription& subscription = blocks_[pages.block].subscriptions[node];
  subscription.pages |= pages.pages;
  subscription.pushed |= pushed_pages;
  subscription.outdated &= ~pages.pages;
}

void Copysets::remove_subscriber(NodeId node, PageSet pages) {
  const auto block = blocks_.find(pages.block);
  if (block == blocks_.end()) return;
  auto& subscriptions = block->second.subscriptions;
  const auto entry = subscriptions.find(node);
  if (entry == subscriptions.end()) return;
  Subscription& subscription = entry->second;
  subscription.pages &= ~pages.pages;
  subscription.pushed &= ~pages.pages;
  subscription.outdated &= ~pages.pages;
  subscription.changed_once &= ~pages.pages;
  if (subscription.pages == 0) subscriptions.erase(entry);
  if (subscriptions.empty()) blocks_.erase(block);
}

void Copysets::remove_pages(PageSet pages) {
  const auto block = blocks_.find(pages.block);
  if (block == blocks_.end()) return;
  for (const auto& [node, subscription] : std::map(block->second.subscriptions)) {
    remove_subscriber(node, pages);
  }
}

PageMask Copysets::record_change(Subscription& subscription, PageMask pages) {
  const PageMask first_changes = pages & ~subscription.changed;
  const PageMask early = first_changes & subscription.changed_once & subscription.pushed;
  subscription.changed |= pages;
  subscription.changed_once = (subscription.changed_once & ~pages) | first_changes;
  if (early_page_count_ >= options_.max_early_page_count) return 0;
  early_page_count_ += count_pages(early);
  return early;
}

void Copysets::record_seal(NodeId writer_node, PageSet pages, PageMask delta_pages, SealAck& ack,
                           EarlyPages& early_pages) {
  const auto block = blocks_.find(pages.block);
  if (block == blocks_.end()) return;
  for_each_page(pages.pages, [&](unsigned index) {
    uint64_t& version = block->second.seal_versions[index];
    ack.previous_version = std::max(ack.previous_version, version);
    version = ack.version;
  });
  PageMask shared = 0;
  for (auto& [node, subscription] : block->second.subscriptions) {
    if (std::exchange(subscription.barrier_index, barrier_index_) != barrier_index_) {
      subscription.changed = subscription.early_deltas = 0;
    }
    PageMask affected = subscription.pages & pages.pages;
    if (node == writer_node) {
      // The node's own diff destroys the base of an early delta record, so it needs the whole page.
      affected &= subscription.early_deltas;
      subscription.changed_once &= ~affected;
    } else {
      shared |= affected;
      const PageMask early = record_change(subscription, affected);
      if (early != 0) early_pages[node].push_back({pages.block, early});
      subscription.early_deltas |= early & delta_pages;
      affected &= ~early;
    }
    if (affected == 0) continue;
    if (subscription.outdated == 0) {
      const auto [blocks, is_new] = outdated_blocks_.try_emplace(node);
      if (is_new) ack.outdated_nodes.push_back(node);
      blocks->second.insert(pages.block);
    }
    subscription.outdated |= affected;
  }
  if (shared != 0) ack.shared_pages.push_back({pages.block, 1, shared});
}

PageMask Copysets::merge_subscriptions(BlockId block, PageMask Subscription::*field) const {
  const auto copyset = blocks_.find(block);
  if (copyset == blocks_.end()) return 0;
  PageMask pages = 0;
  for (const auto& [node, subscription] : copyset->second.subscriptions) {
    pages |= subscription.*field;
  }
  return pages;
}

PageMask Copysets::get_widely_shared_pages(PageSet pages, size_t node_count) const {
  const auto block = blocks_.find(pages.block);
  if (block == blocks_.end() || block->second.subscriptions.size() < node_count) return 0;
  std::array<size_t, kPagesPerBlock> counts{};
  PageMask shared = 0;
  for (const auto& [node, subscription] : block->second.subscriptions) {
    for_each_page(subscription.pages & pages.pages & ~shared, [&](unsigned index) {
      if (++counts[index] == node_count) shared |= get_page_bit(index);
    });
  }
  return shared;
}

std::map<NodeId, Copysets::Changes> Copysets::take_changes() {
  ++barrier_index_;
  early_page_count_ = 0;
  std::map<NodeId, Changes> all_changes;
  for (const auto& [node, outdated_blocks] : std::exchange(outdated_blocks_, {})) {
    Changes& changes = all_changes[node];
    for (const BlockId block : outdated_blocks) {
      const auto copyset = blocks_.find(block);
      if (copyset == blocks_.end()) continue;
      const auto entry = copyset->second.subscriptions.find(node);
      if (entry == copyset->second.subscriptions.end()) continue;
      const PageMask outdated = std::exchange(entry->second.outdated, 0);
      const PageMask pushed = outdated & entry->second.pushed;
      if (pushed != 0) changes.pushed_pages.push_back({block, pushed});
      if (outdated == pushed) continue;
      changes.invalid_pages.push_back({block, outdated & ~pushed});
      remove_subscriber(node, changes.invalid_pages.back());
    }
  }
  return all_changes;
}

}  // namespace tidemark
