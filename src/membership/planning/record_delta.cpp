#include "membership/planning/record_delta.h"

#include <utility>

namespace tidemark::membership {
namespace {

std::vector<Member> subtract_members(const std::vector<Member>& members,
                                     const std::vector<Member>& removed) {
  std::vector<Member> remaining;
  std::set_difference(members.begin(), members.end(), removed.begin(), removed.end(),
                      std::back_inserter(remaining));
  return remaining;
}

}  // namespace

RecordDelta create_record_delta(const JobRecord& base, JobRecord record) {
  const std::vector<Member>& old_members = base.configuration.members;
  Configuration& configuration = record.configuration;
  RecordDelta delta{.base_version = base.version,
                    .removed_members = subtract_members(old_members, configuration.members)};
  configuration.members = subtract_members(configuration.members, old_members);
  ShardId shard{0};
  for (ShardPlacement& placement : std::exchange(configuration.shards, {})) {
    if (placement != base.configuration.get_placement(shard)) {
      delta.changed_shards[shard] = std::move(placement);
    }
    shard = get_next(shard);
  }
  delta.record = std::move(record);
  return delta;
}

JobRecord apply_record_delta(const JobRecord& base, const RecordDelta& delta) {
  JobRecord record = delta.record;
  Configuration& configuration = record.configuration;
  const std::vector<Member> added = std::exchange(configuration.members, {});
  const std::vector<Member> retained =
      subtract_members(base.configuration.members, delta.removed_members);
  std::merge(retained.begin(), retained.end(), added.begin(), added.end(),
             std::back_inserter(configuration.members));
  configuration.shards = base.configuration.shards;
  for (const auto& [shard, placement] : delta.changed_shards) {
    configuration.shards.at(to_index(shard)) = placement;
  }
  return record;
}

}  // namespace tidemark::membership
