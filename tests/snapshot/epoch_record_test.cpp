#include "snapshot/epoch_record.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

constexpr uint64_t kBarrierCount = 10;
constexpr Member kFirst{NodeId{0}, 100};
constexpr Member kSecond{NodeId{1}, 101};
constexpr Member kThird{NodeId{2}, 102};

// Of a member of the snapshot, which shares one shard with each of `partners`.
EpochRecord build_record(Member member, uint32_t epoch, const std::vector<Member>& partners) {
  EpochRecord record{1, member, Epoch{epoch}, kBarrierCount, kBarrierCount};
  for (const Member& partner : partners) record.replica_sets.insert({member, partner});
  return record;
}

const EpochRecord kFirstRecord = build_record(kFirst, 1, {kSecond, kThird});
const EpochRecord kSecondRecord = build_record(kSecond, 1, {kFirst, kThird});

TEST(EpochRecord, BothReplicasOfOneShardSuffice) {
  EXPECT_TRUE(have_all_marks({kFirstRecord, kSecondRecord}, kBarrierCount));
  EXPECT_FALSE(have_all_marks({kFirstRecord}, kBarrierCount));
  EXPECT_FALSE(have_all_marks({}, kBarrierCount));
}

TEST(EpochRecord, LaterEpochOfOneReplicaNeedsItsNewPartner) {
  const EpochRecord later_record = build_record(kSecond, 2, {kThird});
  EXPECT_FALSE(have_all_marks({kFirstRecord, later_record, kSecondRecord}, kBarrierCount));
  EXPECT_TRUE(have_all_marks({later_record, build_record(kThird, 1, {kFirst})}, kBarrierCount));
}

TEST(EpochRecord, EarlierIncarnationOfNodeIsNoReplica) {
  const Member successor{kFirst.node, kFirst.incarnation + 10};
  EXPECT_FALSE(
      have_all_marks({kFirstRecord, build_record(kSecond, 3, {successor})}, kBarrierCount));
}

TEST(EpochRecord, MembersThatJoinedAfterSnapshotDoNotSuffice) {
  EXPECT_FALSE(have_all_marks({kFirstRecord, kSecondRecord}, kBarrierCount - 1));
}

TEST(EpochRecord, EveryJobSinceSnapshotCounts) {
  EpochRecord other_record = kFirstRecord;
  other_record.job_id = 2;
  EXPECT_FALSE(have_all_marks({kFirstRecord, kSecondRecord, other_record}, kBarrierCount));
  other_record.last_barrier_count = kBarrierCount - 1;
  EXPECT_TRUE(have_all_marks({kFirstRecord, kSecondRecord, other_record}, kBarrierCount));
}

}  // namespace
}  // namespace tidemark
