#pragma once

#include <array>
#include <map>

#include "protocol/coherence/page_use_observer.h"
#include "protocol/coherence/worker_copies.h"
#include "protocol/placement/first_moves.h"
#include "protocol/placement/home_selector.h"
#include "protocol/types/barrier_participant.h"
#include "protocol/types/block_map.h"

namespace tidemark {

// Watches who uses the pages homed on this node, and proposes better homes.
//
// A page whose home's rank does not write it moves to the rank that keeps writing most of it. A
// page that has never moved follows its first bulk write at the next barrier, unless one rank is
// initializing the data for the others. A page that nobody writes any more moves, once, to its only
// user. HomeSelector may prefer another writer of a page that several nodes write.
class MigrationPolicy final : public PageUseObserver {
 public:
  MigrationPolicy(const NodeEnvironment& node, const WorkerCopies& copies)
      : node_(node), copies_(copies) {}

  void record_write(Rank writer, const HomeDiff& write) override;
  void record_fetch(Rank reader, ShardId home, PageSet pages) override;
  void record_other_users(PageSet pages) override;
  // Each barrier arrival calls this.
  void add_proposals(BarrierArrive& arrival);
  HomeTable take_first_writers();

  // The root calls this. It returns the result of plan_first_moves() without oversized moves.
  FirstMoves select_first_moves(const FirstWritersReply& first_writes) const;
  // The root calls this. It returns the proposals that overload no shard, without the
  // pages of get_fixed_pages().
  HomeTable admit_moves(const FirstMoves& moves,
                        const std::function<PageMask(BlockId)>& get_fixed_pages) const;
  // Whether every shard has room for its parts.
  bool admits_placement(const RegionPlacement& placement) const;

 private:
  // Bounds MovedPageCounts::incoming_count.
  struct IncomingLimit {
    uint64_t max_page_count = 0;
    uint64_t max_growth_page_count = 0;

    uint64_t get_page_count(const MovedPageCounts& shard) const {
      return std::min(max_page_count, shard.outgoing_count + max_growth_page_count);
    }
  };
  struct PageUsage {
    Rank writer{};
    Rank last_user{};
    // Low bits of barrier counts.
    uint16_t write_time = 0;
    uint16_t use_time = 0;
    uint16_t write_size = 0;
    // Barrier periods in which `writer` wrote the page, without a long gap.
    uint8_t write_streak = 0;
    uint8_t user_count = 0;
  };
  struct BlockUsage {
    PageMask used_pages = 0;
    std::array<PageUsage, kPagesPerBlock> pages;
    // In this migration period.
    BlockWriters writers;
  };

  uint16_t get_time() const { return static_cast<uint16_t>(node_.barrier_count); }
  PageUsage& record_use(BlockUsage& block, unsigned index, Rank rank) const;
  void propose_block_moves(BlockId block, BlockUsage& usage, HomeSelector& selector,
                           HomeTable& moves);
  IncomingLimit compute_incoming_limit() const;
  PageMask get_own_writes(BlockId block) const;

  const NodeEnvironment& node_;
  const WorkerCopies& copies_;
  // Uses by ranks other than the home's.
  std::map<BlockId, BlockUsage> foreign_usage_;
  // The pages that their homes' ranks wrote in this migration period, and in the previous one.
  BlockMap<std::array<PageMask, 2>> own_writes_;
  // The pages that have never moved, and whose writer has changed in this migration period.
  std::map<BlockId, PageMask> first_writes_;
};

}  // namespace tidemark
