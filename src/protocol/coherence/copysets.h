#pragma once

#include <array>
#include <map>
#include <set>

#include "protocol/commit/messages.h"
#include "protocol/types/block_map.h"
#include "protocol/types/page_values.h"
#include "protocol/types/protocol_options.h"

namespace tidemark {

// The other nodes that cache the pages homed on this node, and what each must hear at the next
// barrier.
//
// A pushed page that changes once between two barriers is an *early page*: its diff is sent when it
// is committed, while the workers still synchronize. The subscriber applies it at the barrier.
class Copysets {
 public:
  using EarlyPages = std::map<NodeId, std::vector<PageSet>>;
  struct Changes {
    std::vector<PageSet> invalid_pages;
    std::vector<PageSet> pushed_pages;
  };

  explicit Copysets(const ProtocolOptions& options) : options_(options) {}

  // The node gets the pages with all seals so far.
  void add_subscriber(NodeId node, PageSet pages, PageMask pushed_pages);
  void remove_subscriber(NodeId node, PageSet pages) { remove_subscriptions(node, pages); }
  void remove_pages(PageSet pages) { remove_subscriptions(std::nullopt, pages); }
  // Records a seal with ack.version from `writer_node`, and fills in the rest of `ack`. The subset
  // `delta_pages` has delta records. The caller must send what this adds to `early_pages`, which is
  // nothing for `copying_nodes`.
  void record_seal(NodeId writer_node, PageSet pages, PageMask delta_pages,
                   const std::set<NodeId>& copying_nodes, SealAck& ack, EarlyPages& early_pages);
  PageMask get_subscribed_pages(BlockId block) const {
    const auto copyset = blocks_.find(block);
    return copyset == blocks_.end() ? 0 : copyset->second.subscribed_pages;
  }
  // The pages of `block` whose new contents some node gets at barriers.
  PageMask get_pushed_pages(BlockId block) const {
    const auto copyset = blocks_.find(block);
    return copyset == blocks_.end() ? 0 : copyset->second.pushed_pages;
  }
  // The subset of `pages` to which at least `node_count` nodes are subscribed.
  PageMask get_widely_shared_pages(PageSet pages, size_t node_count) const;
  // Has an entry, possibly empty, for exactly the nodes that acknowledgements have called outdated
  // since the last call. Unsubscribes them from their invalid pages.
  std::map<NodeId, Changes> take_changes();

 private:
  struct Subscription {
    NodeId node{};
    PageMask pages = 0;
    PageMask pushed = 0;
    PageMask outdated = 0;
    // The pages that other nodes have changed after `barrier_index` barriers, and the subset that
    // was sent early as delta records.
    uint64_t barrier_index = 0;
    PageMask changed = 0;
    PageMask early_deltas = 0;
    // The pages whose latest change was the only one between two barriers.
    PageMask changed_once = 0;
  };
  struct BlockCopyset {
    // In node order.
    std::vector<Subscription> subscriptions;
    // The unions over `subscriptions`.
    PageMask subscribed_pages = 0;
    PageMask pushed_pages = 0;
    PageValues<uint64_t> seal_versions;
  };

  // Returns null unless `node` is subscribed to some page of `block`.
  Subscription* find_subscription(NodeId node, BlockId block);
  // Ends the subscriptions of `node`, or of all nodes.
  void remove_subscriptions(std::optional<NodeId> node, PageSet pages);
  // Records another node's change of `pages`, and returns the early ones.
  PageMask record_change(Subscription& subscription, PageMask pages, bool may_be_early);

  const ProtocolOptions& options_;
  uint64_t barrier_index_ = 0;
  // Since the last barrier.
  size_t early_page_count_ = 0;
  BlockMap<BlockCopyset> blocks_;
  std::map<NodeId, BlockMap<std::monostate>> outdated_blocks_;
};

}  // namespace tidemark
