#include "protocol/commit/race_detector.h"

#include <fmt/format.h>

namespace tidemark {
namespace {

constexpr size_t kMaxDiffsPerBlock = 1024;

bool has_happened_before(IntervalKey key, const RankTimestamp& timestamp) {
  const auto known = timestamp.find(key.writer);
  return known != timestamp.end() && known->second >= key.interval;
}

WriteRuns decode_pages(const BlockDiff& diff, PageMask pages) {
  return WriteRuns::from_diff({diff.block, pages, diff.bytes}, 0, {});
}

}  // namespace

RankTimestamp RaceDetector::get_timestamp(Rank rank) const {
  const auto timestamp = timestamps_.find(rank);
  return timestamp == timestamps_.end() ? RankTimestamp{} : timestamp->second;
}

void RaceDetector::merge_timestamp(Rank rank, const RankTimestamp& other) {
  if (!node_.options.is_checking_races) return;
  RankTimestamp& timestamp = timestamps_[rank];
  for (const auto& [writer, interval] : other) {
    timestamp[writer] = std::max(timestamp[writer], interval);
  }
}

void RaceDetector::report_race(const Race& race) const {
  const Region* region = node_.home_map.find_region(get_byte_page(race.address).block);
  const std::string location =
      fmt::format("region \"{}\" at offset {} after barrier {}", region->name,
                  race.address - to_index(region->first_block) * kBlockSize, node_.barrier_count);
  const auto [first, second] = std::minmax(race.writer, race.other_rank);
  node_.host.report_race(
      race.has_other_rank_read
          ? fmt::format("race: rank {} read and rank {} wrote {}; a barrier or a lock is missing "
                        "between the two",
                        to_index(race.other_rank), to_index(race.writer), location)
          : fmt::format("race: ranks {} and {} both wrote {}, and no lock orders their writes",
                        to_index(first), to_index(second), location));
}

std::optional<Race> RaceDetector::check_diff(IntervalKey key, const RankTimestamp& timestamp,
                                             const BlockDiff& diff) {
  if (!node_.options.is_checking_races) return std::nullopt;
  auto& earlier_diffs = diffs_[diff.block];
  std::optional<Race> race;
  for (const auto& [earlier_key, earlier] : earlier_diffs) {
    const PageMask pages = earlier.pages & diff.pages;
    if (pages == 0 || has_happened_before(earlier_key, timestamp)) continue;
    const auto address =
        decode_pages(diff, pages).find_common_address(decode_pages(earlier, pages));
    if (!address) continue;
    race = {key.writer, earlier_key.writer, false, *address};
    break;
  }
  earlier_diffs.emplace_back(key, diff);
  if (earlier_diffs.size() > kMaxDiffsPerBlock) earlier_diffs.pop_front();
  return race ? race : find_concurrent_read(key.writer, timestamp, diff);
}

std::optional<Race> RaceDetector::find_concurrent_read(Rank writer, const RankTimestamp& timestamp,
                                                       const BlockDiff& diff) const {
  const uint64_t start = to_index(diff.block) * kBlockSize;
  std::optional<WriteRuns> writes;
  for (auto entry = reads_.lower_bound(start);
       entry != reads_.end() && entry->first < start + kBlockSize; ++entry) {
    for (const auto& [reader, interval] : entry->second) {
      if (reader == writer || has_happened_before({reader, interval}, timestamp)) continue;
      if (!writes) writes = decode_pages(diff, diff.pages);
      if (writes->contains_address(entry->first)) return Race{writer, reader, true, entry->first};
    }
  }
  return std::nullopt;
}

std::optional<Race> RaceDetector::check_reads(IntervalKey key, const RankTimestamp& timestamp,
                                              const std::vector<uint64_t>& addresses) {
  std::optional<Race> race;
  for (const uint64_t address : addresses) {
    reads_[address][key.writer] = key.interval;
    const PageSet page = get_byte_page(address);
    for (const auto& [earlier_key, earlier] : diffs_[page.block]) {
      const PageMask pages = earlier.pages & page.pages;
      if (race || pages == 0 || earlier_key.writer == key.writer ||
          has_happened_before(earlier_key, timestamp))
        continue;
      if (decode_pages(earlier, pages).contains_address(address)) {
        race = Race{earlier_key.writer, key.writer, true, address};
      }
    }
  }
  return race;
}

void RaceDetector::apply_release(const BarrierRelease& /*release*/, BarrierGate& /*gate*/) {
  timestamps_.clear();
  diffs_.clear();
  reads_.clear();
}

}  // namespace tidemark
