#pragma once

#include <array>
#include <map>
#include <unordered_map>

#include "protocol/commit/messages.h"

namespace tidemark {

// The other nodes that cache the pages homed on this node, and what each must hear at the next
// barrier.
class Copysets {
 public:
  struct Changes {
    std::vector<PageSet> invalid_pages;
    std::vector<PageSet> pushed_pages;
  };

  // The node gets the pages with all seals so far.
  void add_subscriber(NodeId node, PageSet pages, PageMask pushed_pages);
  void remove_subscriber(NodeId node, PageSet pages);
  void remove_pages(PageSet pages);
  // Records a seal with ack.version from `writer_node`, and fills in the rest of `ack`.
  void record_seal(NodeId writer_node, PageSet pages, SealAck& ack);
  PageMask get_subscribed_pages(BlockId block) const {
    return merge_subscriptions(block, &Subscription::pages);
  }
  // The pages of `block` whose new contents some node gets at barriers.
  PageMask get_pushed_pages(BlockId block) const {
    return merge_subscriptions(block, &Subscription::pushed);
  }
  // The subset of `pages` to which at least `node_count` nodes are subscribed.
  PageMask get_widely_shared_pages(PageSet pages, size_t node_count) const;
  // Has an entry, possibly empty, for exactly the nodes that acknowledgements have called outdated
  // since the last call. Unsubscribes them from their invalid pages.
  std::map<NodeId, Changes> take_changes();

 private:
  struct Subscription {
    PageMask pages = 0;
    PageMask pushed = 0;
    PageMask outdated = 0;
  };
  struct BlockCopyset {
    std::map<NodeId, Subscription> subscriptions;
    std::array<uint64_t, kPagesPerBlock> seal_versions{};
  };

  PageMask merge_subscriptions(BlockId block, PageMask Subscription::*field) const;

  std::unordered_map<BlockId, BlockCopyset> blocks_;
  std::map<NodeId, std::set<BlockId>> outdated_blocks_;
};

}  // namespace tidemark
