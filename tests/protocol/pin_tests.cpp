#include "protocol/coherence/worker_copies.h"
#include "protocol/node_fixture.h"
#include "protocol/types/page_image.h"

namespace tidemark::simulator {
namespace {

// Two local workers hold a page whose initial home is rank 0.
class Pins : public NodeFixture {
 protected:
  static constexpr PageSet kPage{BlockId{0}, 1};
  static constexpr Rank kFirstRank{0};
  static constexpr Rank kSecondRank{1};

  Pins() {
    node_.home_map = HomeMap(2);
    node_.home_map.add_region({"region", 2 * kPageSize});
  }

  // Returns whether the page is pinned for `rank`.
  bool fetch_page(Rank rank) {
    copies_.add_pages(rank, kPage);
    return node_.home_map.get_pages_at_home(kPage, to_shard(rank)) != 0 &&
           copies_.pin_pages(rank, kPage) != 0;
  }

  void commit_write(Rank writer) {
    if (node_.home_map.get_pages_at_home(kPage, to_shard(writer)) == 0) unpin_pages(store_, kPage);
    copies_.mark_stale(kPage, writer);
  }

  // Returns whether the grant of `rank` invalidates the page.
  bool take_grant(Rank rank) {
    copies_.take_stale_blocks(rank);
    WorkerCopies::Holder& holder = copies_.get_holder(rank, kPage.block);
    holder.held &= ~holder.stale;
    return std::exchange(holder.stale, 0) != 0;
  }

  void pass_barrier() {
    ++node_.barriers.barrier_count;
    copies_.renew_pins([](BlockId) { return PageMask{0}; });
  }

  WorkerCopies copies_{node_.environment};
};

TEST_F(Pins, AMovedPageIsPinnedOnceItsPreviousWorkerHasInvalidatedIt) {
  ASSERT_TRUE(fetch_page(kFirstRank));
  HomeTable moves;
  moves.assign_pages(kPage, {to_shard(kSecondRank)});
  node_.home_map.move_homes(moves);
  copies_.unpin_moved_pages();
  copies_.mark_moved(kPage);
  ASSERT_FALSE(fetch_page(kSecondRank));

  commit_write(kSecondRank);
  pass_barrier();
  EXPECT_FALSE(take_grant(kSecondRank)) << "the first rank may still read the saved twin";
  ASSERT_TRUE(take_grant(kFirstRank));

  commit_write(kSecondRank);
  pass_barrier();
  ASSERT_TRUE(take_grant(kSecondRank));
  EXPECT_TRUE(fetch_page(kSecondRank));

  commit_write(kSecondRank);
  pass_barrier();
  EXPECT_FALSE(take_grant(kSecondRank));
}

TEST_F(Pins, AContendedPageIsPinnedAgainOnlyAfterItsOtherWriterHasStopped) {
  for (int step = 0; step < 40; ++step) {
    EXPECT_EQ(fetch_page(kFirstRank), step < 2) << step;
    commit_write(kFirstRank);
    commit_write(kSecondRank);
    pass_barrier();
    ASSERT_TRUE(take_grant(kFirstRank));
  }
  ASSERT_FALSE(fetch_page(kFirstRank));
  unsigned barrier_count = 0;
  for (; barrier_count < 100 && !take_grant(kFirstRank); ++barrier_count) {
    commit_write(kFirstRank);
    pass_barrier();
  }
  EXPECT_GE(barrier_count, 2 * node_.options.migration_period);
  EXPECT_LE(barrier_count, 4 * node_.options.migration_period + 1);
  EXPECT_TRUE(fetch_page(kFirstRank));
}

}  // namespace
}  // namespace tidemark::simulator
