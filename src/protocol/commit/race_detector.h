#pragma once

#include <deque>
#include <map>

#include "protocol/commit/messages.h"
#include "protocol/types/barrier_participant.h"

namespace tidemark {

// Returns the page that contains the byte at `offset` of the address space.
inline PageSet get_byte_page(uint64_t offset) {
  return {BlockId{static_cast<uint32_t>(offset / kBlockSize)},
          get_page_bit(offset % kBlockSize / kPageSize)};
}

// With options.is_checking_races, finds concurrent intervals of which one changed a byte
// that the other changed too, or was seen to read.
//
// Write notices order nodes, which would hide races between the workers of one node. So this keeps
// an exact vector timestamp per rank, which locks carry, and homes compare each sealed diff with
// the latest diffs and the reads since the last barrier.
class RaceDetector final : public BarrierParticipant {
 public:
  explicit RaceDetector(const NodeEnvironment& node) : node_(node) {}

  // The writer's node calls these three.
  RankTimestamp get_timestamp(Rank rank) const;
  void merge_timestamp(Rank rank, const RankTimestamp& other);
  void report_race(const Race& race) const;

  // The home calls these two. They return the first race of the accesses, and record those.
  std::optional<Race> check_diff(IntervalKey key, const RankTimestamp& timestamp,
                                 const BlockDiff& diff);
  std::optional<Race> check_reads(IntervalKey key, const RankTimestamp& timestamp,
                                  const std::vector<uint64_t>& addresses);

  // A barrier orders all earlier intervals before all later ones.
  void apply_release(const BarrierRelease& release, BarrierGate& gate) override;

 private:
  std::optional<Race> find_concurrent_read(Rank writer, const RankTimestamp& timestamp,
                                           const BlockDiff& diff) const;

  const NodeEnvironment& node_;
  std::map<Rank, RankTimestamp> timestamps_;
  std::map<BlockId, std::deque<std::pair<IntervalKey, BlockDiff>>> diffs_;
  // Each rank's latest interval that has read an address.
  std::map<uint64_t, RankTimestamp> reads_;
};

}  // namespace tidemark
