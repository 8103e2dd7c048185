#include "protocol/coherence/copysets.h"

namespace tidemark {

Copysets::Subscription* Copysets::find_subscription(NodeId node, BlockId block) {
  const auto copyset = blocks_.find(block);
  if (copyset == blocks_.end()) return nullptr;
  std::vector<Subscription>& subscriptions = copyset->second.subscriptions;
  const auto position = std::ranges::lower_bound(subscriptions, node, {}, &Subscription::node);
  return position != subscriptions.end() && position->node == node ? &*position : nullptr;
}

void Copysets::add_subscriber(NodeId node, PageSet pages, PageMask pushed_pages) {
  BlockCopyset& copyset = blocks_[pages.block];
  Subscription* subscription = find_subscription(node, pages.block);
  if (subscription == nullptr) {
    subscription = &*copyset.subscriptions.insert(
        std::ranges::lower_bound(copyset.subscriptions, node, {}, &Subscription::node), {node});
  }
  subscription->pages |= pages.pages;
  subscription->pushed |= pushed_pages;
  subscription->outdated &= ~pages.pages;
  copyset.subscribed_pages |= pages.pages;
  copyset.pushed_pages |= pushed_pages;
}

void Copysets::remove_subscriptions(std::optional<NodeId> node, PageSet pages) {
  const auto block = blocks_.find(pages.block);
  if (block == blocks_.end()) return;
  BlockCopyset& copyset = block->second;
  copyset.subscribed_pages = copyset.pushed_pages = 0;
  for (Subscription& subscription : copyset.subscriptions) {
    if (!node || subscription.node == *node) {
      subscription.pages &= ~pages.pages;
      subscription.pushed &= ~pages.pages;
      subscription.outdated &= ~pages.pages;
      subscription.changed_once &= ~pages.pages;
    }
    copyset.subscribed_pages |= subscription.pages;
    copyset.pushed_pages |= subscription.pushed;
  }
  std::erase_if(copyset.subscriptions, [](const Subscription& entry) { return entry.pages == 0; });
  if (copyset.subscriptions.empty()) blocks_.erase(pages.block);
}

PageMask Copysets::record_change(Subscription& subscription, PageMask pages, bool may_be_early) {
  const PageMask first_changes = pages & ~subscription.changed;
  const PageMask early = first_changes & subscription.changed_once & subscription.pushed;
  subscription.changed |= pages;
  subscription.changed_once = (subscription.changed_once & ~pages) | first_changes;
  if (!may_be_early || early_page_count_ >= options_.max_early_page_count) return 0;
  early_page_count_ += count_pages(early);
  return early;
}

void Copysets::record_seal(NodeId writer_node, PageSet pages, PageMask delta_pages,
                           const std::set<NodeId>& copying_nodes, SealAck& ack,
                           EarlyPages& early_pages) {
  const auto block = blocks_.find(pages.block);
  if (block == blocks_.end()) return;
  for_each_page(pages.pages, [&](unsigned index) {
    uint64_t& version = block->second.seal_versions[index];
    ack.previous_version = std::max(ack.previous_version, version);
    version = ack.version;
  });
  PageMask shared = 0;
  for (Subscription& subscription : block->second.subscriptions) {
    const NodeId node = subscription.node;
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
      const PageMask early = record_change(subscription, affected, !copying_nodes.contains(node));
      if (early != 0) early_pages[node].push_back({pages.block, early});
      subscription.early_deltas |= early & delta_pages;
      affected &= ~early;
    }
    if (affected == 0) continue;
    if (subscription.outdated == 0) {
      const auto [blocks, is_new] = outdated_blocks_.try_emplace(node);
      if (is_new) ack.outdated_nodes.push_back(node);
      blocks->second[pages.block];
    }
    subscription.outdated |= affected;
  }
  if (shared != 0) ack.shared_pages.push_back({pages.block, 1, shared});
}

PageMask Copysets::get_widely_shared_pages(PageSet pages, size_t node_count) const {
  const auto block = blocks_.find(pages.block);
  if (block == blocks_.end() || block->second.subscriptions.size() < node_count) return 0;
  std::array<size_t, kPagesPerBlock> counts{};
  PageMask shared = 0;
  for (const Subscription& subscription : block->second.subscriptions) {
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
    for (const auto& [block, unused] : outdated_blocks) {
      Subscription* subscription = find_subscription(node, block);
      if (subscription == nullptr) continue;
      const PageMask outdated = std::exchange(subscription->outdated, 0);
      const PageMask pushed = outdated & subscription->pushed;
      if (pushed != 0) changes.pushed_pages.push_back({block, pushed});
      if (outdated == pushed) continue;
      changes.invalid_pages.push_back({block, outdated & ~pushed});
      remove_subscriber(node, changes.invalid_pages.back());
    }
  }
  return all_changes;
}

}  // namespace tidemark
