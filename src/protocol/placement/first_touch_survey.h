#pragma once

#include <set>

#include "protocol/placement/messages.h"
#include "protocol/placement/migration_policy.h"
#include "protocol/replication/replicated_log.h"
#include "protocol/types/endpoint.h"
#include "protocol/types/worker_messages.h"

namespace tidemark {

// Fits the initial homes of large regions to the ranks' strips, for one epoch. Moving a strip after
// its first commit would send it over the network up to four times.
//
// Such a region is *unplaced* from its creation, and no node serves its pages meanwhile, so they
// have neither contents nor copies. The root collects the page at which each rank's first fetch
// begins, and *places* all unplaced regions of that size: each rank's part begins at its page. The
// parts stay equal if those pages do not look like the starts of strips, or if the epoch
// ends first. See journal/decisions/first-writes.md.
//
// A placement also fixes the regions' PageOrder, if the ranks report the rows of column strips.
class FirstTouchSurvey {
 public:
  using FetchHandler = std::function<void(const FetchRequest&)>;

  FirstTouchSurvey(const Endpoint<PlacementMessage>& node, HomeMap& home_map, ReplicatedLog& log,
                   const MigrationPolicy& policy)
      : node_(node), home_map_(home_map), log_(log), policy_(policy) {}

  // Every node calls this for each region that the epoch has created, before any use of it.
  void add_region(const Region& region);
  // The root calls this before their addresses are reclaimed, so that no later placement names
  // them.
  void end_surveys_of_freed_regions();
  // Returns whether `request` has an unplaced region. It then calls `repeat_fetch` after the next
  // placement.
  bool delay_fetch(Rank rank, const FetchRequest& request, FetchHandler repeat_fetch);
  // Returns nothing if `request` must wait. It then calls `repeat_request` after the next
  // placement.
  std::optional<OrdersFound> find_orders(Rank rank, const OrderRequest& request,
                                         Continuation repeat_request);

  void handle_message(NodeId source, const FirstTouch& touch);
  void handle_message(NodeId source, const RegionPlacement& placement);

 private:
  // The root has one for each size of its undecided regions.
  struct Survey {
    std::vector<BlockId> regions;
    std::map<Rank, uint64_t> first_pages;
    // One for each of those ranks.
    std::vector<RowPattern> patterns;
    // Since the last new rank.
    unsigned tick_count = 0;
  };

  std::optional<FirstTouch> find_unplaced_page(Rank rank, const FetchRequest& request) const;
  void schedule_tick(uint64_t page_count, BlockId first_region);
  void place_regions(uint64_t page_count);

  const Endpoint<PlacementMessage>& node_;
  HomeMap& home_map_;
  ReplicatedLog& log_;
  const MigrationPolicy& policy_;
  // The page count of each, by its first block.
  std::map<BlockId, uint64_t> unplaced_regions_;
  std::map<Rank, Continuation> waiting_requests_;
  // By page count.
  std::map<uint64_t, Survey> surveys_;
  // Later surveys then end at their first report, unless it has a row size. A job thus rarely waits
  // in vain more than once per epoch.
  bool has_useless_timeout_ = false;
  // A tick may outlast the epoch.
  const std::shared_ptr<void> lifetime_ = std::make_shared<bool>();
};

// Returns Region::part_pages for strips that begin at `first_pages`. Returns nothing if those may
// be arbitrary pages of equal strips, or if a part would differ from an equal one by more than
// `max_imbalance` times. It interpolates the pages of missing ranks, at most half of all.
std::vector<uint64_t> infer_part_pages(const std::map<Rank, uint64_t>& first_pages,
                                       uint32_t worker_count, uint64_t page_count,
                                       unsigned max_imbalance);

// Returns Region::row_size_bytes for ranks with these `patterns`. It is 0 unless more than half of
// them, and at least two, have one row size and disjoint columns. The columns of tiles overlap, and
// a PageOrder would slow those down.
uint64_t infer_row_size(std::vector<RowPattern> patterns);

}  // namespace tidemark
