#pragma once

#include <array>
#include <deque>
#include <map>

#include "diff/word_set.h"
#include "protocol/coherence/diff_log.h"
#include "protocol/coherence/messages.h"
#include "protocol/coherence/range_notices.h"
#include "protocol/coherence/worker_copies.h"
#include "protocol/types/block_map.h"
#include "protocol/types/endpoint.h"
#include "protocol/types/page_values.h"

namespace tidemark {

// This node's copies of pages that are homed elsewhere, shared by its workers, for one epoch.
//
// While the node is *subscribed* to a page, it learns of changes through write notices and barrier
// updates, and marks the page stale for the workers that hold it. It stays subscribed when it
// evicts the bytes.
//
// A copy is *patchable* if it lacks only diffs that other nodes have sealed since the last barrier,
// even if a notice has invalidated it. The next barrier then makes it equal to the home's page.
// Local diffs are applied at their commit, and again if a diff with a lower version arrives later.
class PageCache {
 public:
  PageCache(const Endpoint<CoherenceMessage>& node, WorkerCopies& copies)
      : node_(node), copies_(copies), local_diffs_(node.options) {}

  // Fetches those of `pages` that are neither valid nor already requested.
  void request_pages(Rank reader, ShardId home, PageSet pages, PageMask pushed_pages,
                     PageMask optional_pages = 0);
  // Sends what request_pages() and unsubscribe_unused_pages() have collected for each node.
  void send_requests();
  // Adds the valid pages among `pages` to `source`, and returns them.
  PageMask locate_pages(PageSet pages, PageSource& source) const;

  // Returns false for a reply from before homes moved.
  bool handle_reply(const PageReply& reply);
  void handle_update(const PageUpdate& update);
  // Only whole pages may update the copies of `pages`.
  void forbid_patches(PageSet pages);
  // Copies of `pages` that are older than `version` lack a diff that no update will deliver.
  void record_missing_diffs(PageSet pages, uint64_t version);
  // Follows the last update of a barrier. All seals before that barrier have at most `version`.
  void finish_barrier(uint64_t version);
  // Copies of `pages` that are older than `version` are invalid.
  void apply_notice(const WrittenPages& pages, uint64_t version);
  void invalidate_all_pages();
  // A local worker has committed `diff`, which its home acknowledged with `ack`. With `is_bulk`,
  // most diffs of its interval are for cached pages.
  void apply_local_diff(const BlockDiff& diff, const SealAck& ack, bool is_bulk);

  // Ends the subscriptions to those of `pages` that no worker holds.
  void unsubscribe_unused_pages(PageSet pages);
  // For pages whose home has moved. Their new home knows nothing of this node.
  void remove_pages(PageSet pages);
  // Forgets the blocks of a freed region.
  void remove_blocks(BlockRange blocks);
  // Frees the memory of `pages` and keeps their subscriptions, as an eviction does.
  void discard_pages(PageSet pages);
  // Homes ignore requests from before a move.
  void cancel_requests();
  void remove_all_pages();
  // Frees the oldest blocks beyond the bound, except those that workers may be copying.
  void evict_pages(const std::function<bool(BlockId)>& is_in_use);
  // Counts acquires and barriers, for the statistics.
  void count_synchronization() { ++synchronization_count_; }
  size_t get_page_count() const { return resident_page_count_; }

 private:
  struct PageVersions {
    uint64_t current = 0;
    // Incoming copies with a lower version lack a diff that this node knows of.
    uint64_t required = 0;
  };
  struct CachedBlock {
    PageMask subscribed = 0;
    PageMask requested = 0;
    PageMask valid = 0;
    PageMask patchable = 0;
    // Has bytes in Area::cache. A valid page that is not resident is zero.
    PageMask resident = 0;
    bool is_in_eviction_queue = false;
    PageValues<PageVersions> versions;
    PageMask recently_received = 0;
    uint64_t receive_time = 0;
  };

  // The acceptance rule. Diffs apply to patchable copies. Whole pages replace the copies of
  // subscribed pages, unless a newer version is known or a request is open: only its reply has the
  // changes that the request removed from the next PageUpdate. A copy is then valid unless a newer
  // version is known. Returns the pages that took the update.
  PageMask install_update(const VersionedUpdate& update);
  // The subset of `pages` of which no version above `version` is known.
  PageMask select_current_pages(const CachedBlock& cached, PageSet pages, uint64_t version) const;
  // Returns the subset of `pages` whose copies are older than `version`.
  PageMask invalidate_copies(PageSet pages, uint64_t version);
  // Calls visit(BlockId, CachedBlock&), which must not add or remove blocks.
  template <class Visitor>
  void for_each_cached_block(BlockRange blocks, Visitor&& visit);
  // Applies `diffs` to the `selected` pages, and the later local diffs of their pages, in version
  // order. Invalidates and returns the pages that lacked the base of a checked record.
  PageMask apply_in_order(PageSet selected, CachedBlock& cached,
                          std::span<const VersionedDiff> diffs);
  void add_valid_pages(BlockId block, CachedBlock& cached, PageMask pages);
  void add_resident_pages(BlockId block, CachedBlock& cached, PageMask pages);
  void count_received_pages(CachedBlock& cached, PageMask pages);
  void discard_bytes(BlockId block, CachedBlock& cached, PageMask pages);

  const Endpoint<CoherenceMessage>& node_;
  WorkerCopies& copies_;
  BlockMap<CachedBlock> blocks_;
  RangeNotices range_notices_;
  std::map<std::pair<NodeId, Rank>, std::vector<PageFetch::Item>> unsent_fetches_;
  std::map<NodeId, Unsubscribe> unsent_unsubscriptions_;
  // For apply_in_order(), which would otherwise allocate for each diff.
  std::vector<BlockDiff> diff_sequence_;
  WordSet sequence_words_;
  // The local diffs that were applied to a copy which may have lacked an earlier diff.
  DiffLog local_diffs_;
  std::deque<BlockId> eviction_queue_;
  size_t resident_page_count_ = 0;
  uint64_t synchronization_count_ = 0;
  // The number of barriers in this epoch at which pages moved or became combined.
  uint64_t placement_version_ = 0;
};

}  // namespace tidemark
