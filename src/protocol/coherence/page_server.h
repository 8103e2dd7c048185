#pragma once

#include <map>

#include "protocol/coherence/combined_page_subscriptions.h"
#include "protocol/coherence/page_cache.h"
#include "protocol/coherence/page_use_observer.h"
#include "protocol/commit/sequencer.h"

namespace tidemark {

// Supplies the local workers with pages, from the local home or the cache, for one epoch.
class PageServer {
 public:
  using FetchHandler = std::function<void(Fetched)>;

  PageServer(const NodeEnvironment& node, ReplicatedLog& log, Sequencer& sequencer,
             WorkerCopies& copies, PageCache& cache, const CombinedPages& combined,
             CombinedPageSubscriptions& subscriptions, PageUseObserver& uses)
      : node_(node),
        replicas_(log.get_replicas()),
        exclusive_(log.get_exclusive_pages()),
        sequencer_(sequencer),
        copies_(copies),
        cache_(cache),
        combined_(combined),
        subscriptions_(subscriptions),
        uses_(uses) {}

  void fetch_pages(Rank rank, const FetchRequest& request, FetchHandler on_fetched);
  // Whether the replies to an open fetch have repeatedly been outdated on arrival.
  bool has_starving_fetch() const;
  void drop_pages(Rank rank, const DropRequest& request);
  // Adds to `granted` what has become stale for the rank. `is_contended` says that an early release
  // is likely to follow.
  void collect_stale_pages(Rank rank, bool is_barrier, bool is_contended, Granted& granted);

  void handle_message(NodeId source, const PageReply& reply);
  // Called after pages have moved or become combined.
  void repeat_fetches();
  // Serves what the open fetches still lack of `block`.
  void retry_fetches(BlockId block);
  void evict_pages();

 private:
  // The stale pages whose refresh a grant leaves to the next barrier. A critical section or a short
  // phase uses few of them, other writers may change them again, and the next commit would wait
  // until the backups have their input records.
  enum class Deferral { none, all_but_urgent_pages, all_pages };

  struct MissingPages {
    PageMask pages = 0;
    PageMask pinnable_pages = 0;
    PageMask optional_pages = 0;
    unsigned outdated_reply_count = 0;
  };
  struct PendingFetch {
    // Counts the rank's requests in this epoch.
    uint64_t request_index = 0;
    // It is empty while the request is being started, and after the reply.
    FetchHandler on_fetched;
    // Pages that the cache must supply.
    std::map<BlockId, MissingPages> missing;
    size_t local_read_count = 0;
    bool is_starving = false;
    Fetched reply;
    // The blocks of the latest request, whose pages the worker may still be copying.
    std::set<BlockId> blocks;
  };

  // No write happens before the accesses of a rank that has never synchronized (P2), so it
  // initializes its part without a round trip.
  bool can_assume_zero(Rank rank) const;
  Deferral select_deferral(Rank rank, bool is_barrier, bool is_contended,
                           const std::vector<BlockId>& stale_blocks);
  // Returns whether the fetch needs a local exclusive page. It then starts again after the return.
  bool await_exclusive_pages(Rank rank, const FetchRequest& request,
                             const FetchHandler& on_fetched);
  void serve_pages(Rank rank, BlockId block, MissingPages missing);
  void serve_local_pages(Rank rank, ShardId home, PageSet pages, PageMask pinnable_pages);
  void locate_local_pages(ShardId home, PageSet pages, PageSource& source) const;
  void retry_pages(PageSet replied_pages);
  void reply_if_complete(Rank rank);

  const NodeEnvironment& node_;
  const ReplicaSet& replicas_;
  ExclusivePages& exclusive_;
  Sequencer& sequencer_;
  WorkerCopies& copies_;
  PageCache& cache_;
  const CombinedPages& combined_;
  CombinedPageSubscriptions& subscriptions_;
  PageUseObserver& uses_;
  std::map<Rank, PendingFetch> fetches_;
};

}  // namespace tidemark
