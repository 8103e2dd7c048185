// Orders of messages that random scenarios rarely reach.
#include <gmock/gmock.h>

#include "protocol/coherence/page_cache.h"
#include "protocol/node_fixture.h"

namespace tidemark::simulator {
namespace {

constexpr PageSet kPage{BlockId{0}, get_page_bit(0)};
constexpr WrittenPages kExactNotice{kPage.block, 1, kPage.pages};
constexpr WrittenPages kRangeNotice{kPage.block, 100, kAllPages};

// A cache with version 1 of kPage, which a worker holds.
class CachedPage : public NodeFixture {
 protected:
  CachedPage() {
    node_.copies.add_pages(Rank{1}, kPage);
    cache_.request_pages(Rank{1}, ShardId{0}, kPage, kPage.pages);
    cache_.handle_reply({.updates = {{kPage, 1, BlockDiff{}}}});
  }

  void receive_image(uint64_t version) {
    cache_.handle_update({.version = version, .updates = {{kPage, version, BlockDiff{}}}});
  }
  void receive_patch(uint64_t version) {
    cache_.handle_update({.version = version, .updates = {{kPage, version}}});
  }
  bool is_page_valid() const {
    PageSource source;
    return cache_.locate_pages(kPage, source) != 0;
  }

  const Endpoint<CoherenceMessage> endpoint_ = create_endpoint<CoherenceMessage>();
  PageCache cache_{endpoint_, node_.copies};
};

TEST_F(CachedPage, IsPatchedDespiteANoticeThatOvertookThePreviousPatch) {
  cache_.apply_notice(kExactNotice, 3);
  receive_patch(2);
  EXPECT_FALSE(is_page_valid());
  receive_patch(4);
  EXPECT_TRUE(is_page_valid());
}

TEST_F(CachedPage, IsNotPatchedAfterANoticeHasOvertakenAnImage) {
  cache_.apply_notice(kExactNotice, 3);
  receive_image(2);
  receive_patch(4);
  EXPECT_FALSE(is_page_valid());
  receive_image(5);
  EXPECT_TRUE(is_page_valid());
}

TEST_F(CachedPage, RefusesACopyOlderThanACancelledFetch) {
  cache_.apply_notice(kExactNotice, 2);
  cache_.request_pages(Rank{1}, ShardId{0}, kPage, kPage.pages);
  node_.clock.observe_time(5);
  cache_.cancel_requests();
  receive_image(3);
  EXPECT_FALSE(is_page_valid());
  receive_image(6);
  EXPECT_TRUE(is_page_valid());
}

TEST_F(CachedPage, RefusesACopyOlderThanARefusedReply) {
  cache_.apply_notice(kRangeNotice, 2);
  cache_.request_pages(Rank{1}, ShardId{0}, kPage, kPage.pages);
  cache_.apply_notice(kRangeNotice, 5);
  cache_.handle_reply({.updates = {{kPage, 4, BlockDiff{}}}});
  cache_.finish_barrier(5);
  receive_image(3);
  EXPECT_FALSE(is_page_valid());
  receive_image(6);
  EXPECT_TRUE(is_page_valid());
}

TEST_F(CachedPage, IsValidAgainAfterABarrierThatFindsItUnchanged) {
  cache_.apply_notice(kRangeNotice, 3);
  EXPECT_FALSE(is_page_valid());
  cache_.finish_barrier(2);
  EXPECT_FALSE(is_page_valid());
  cache_.finish_barrier(3);
  EXPECT_TRUE(is_page_valid());
}

TEST_F(CachedPage, IsInvalidatedByEachNewerNoticeOfItsRange) {
  cache_.apply_notice(kRangeNotice, 3);
  receive_image(5);
  cache_.apply_notice(kRangeNotice, 4);
  EXPECT_TRUE(is_page_valid());
  cache_.apply_notice(kRangeNotice, 6);
  EXPECT_FALSE(is_page_valid());
}

}  // namespace
}  // namespace tidemark::simulator
