#pragma once

#include "protocol/coherence/combined_pages.h"
#include "protocol/coherence/messages.h"
#include "protocol/types/endpoint.h"

namespace tidemark {

// Withholds a barrier's combined diffs from the subtrees that do not use their pages.
//
// With a counter per rank, those diffs grow with the job, and each inner node of the tree would
// send all of them to each child. A node subscribes to a combined page if it is the page's home, or
// once one of its workers has had the page. Its copy of any other page may become *outdated*. It
// then fetches that page from the home, which has the contents of the last barrier. A subscription
// lasts while the page is combined, so a home serves each node about once.
class CombinedPageSubscriptions final : public BarrierParticipant {
 public:
  // `retry_fetches` serves the workers' open fetches of a block again.
  CombinedPageSubscriptions(const Endpoint<CoherenceMessage>& node, const ReplicaSet& replicas,
                            const WorkerCopies& copies, CombinedPages& combined,
                            std::function<void(BlockId)> retry_fetches)
      : node_(node),
        replicas_(replicas),
        copies_(copies),
        combined_(combined),
        retry_fetches_(std::move(retry_fetches)) {}

  // Subscribes to the combined `pages`, and fetches the outdated ones.
  void request_pages(PageSet pages);
  void handle_message(NodeId source, const CombinedPageFetch& fetch);
  void handle_message(NodeId source, const CombinedPageReply& reply);

  void merge_arrival(BarrierArrive& total, const BarrierArrive& part) override;
  void build_arrival(BarrierArrive& total) override;
  void split_release(BarrierRelease& release,
                     std::map<NodeId, BarrierRelease>& child_releases) override;
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;

 private:
  const Endpoint<CoherenceMessage>& node_;
  const ReplicaSet& replicas_;
  const WorkerCopies& copies_;
  CombinedPages& combined_;
  std::function<void(BlockId)> retry_fetches_;
  std::map<BlockId, PageMask> subscribed_pages_;
  // The subscriptions of each child's subtree, for the next release.
  std::map<NodeId, std::vector<PageSet>> child_pages_;
  // Fetched since the last barrier.
  std::map<BlockId, PageMask> requested_pages_;
};

}  // namespace tidemark
