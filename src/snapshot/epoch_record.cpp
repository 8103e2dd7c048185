#include "snapshot/epoch_record.h"

#include <algorithm>
#include <map>

namespace tidemark {
namespace {

// The last record of each member of one job.
using LastRecords = std::map<Member, EpochRecord>;

// If no replica of a shard has entered a later epoch, no later epoch has run a rank. A replica that
// has been a member since `barrier_count` has then received every mark.
bool shows_last_epoch(const LastRecords& records, const std::set<Member>& replicas, Epoch epoch,
                      uint64_t barrier_count) {
  const auto has_no_later_epoch = [&](const Member& member) {
    return records.contains(member) && records.at(member).epoch <= epoch;
  };
  const auto has_all_marks = [&](const Member& member) {
    return records.at(member).first_barrier_count <= barrier_count;
  };
  return std::ranges::all_of(replicas, has_no_later_epoch) &&
         std::ranges::any_of(replicas, has_all_marks);
}

bool have_marks_of_job(const LastRecords& records, uint64_t barrier_count) {
  for (const auto& [member, record] : records) {
    for (const std::set<Member>& replicas : record.replica_sets) {
      if (shows_last_epoch(records, replicas, record.epoch, barrier_count)) return true;
    }
  }
  return false;
}

}  // namespace

std::set<std::set<Member>> list_replica_sets(const Configuration& configuration, NodeId node) {
  std::set<std::set<Member>> sets;
  for (const ShardPlacement& shard : configuration.shards) {
    if (std::ranges::count(shard.replicas, node, &Replica::node) == 0) continue;
    std::set<Member> members;
    for (const Replica& replica : shard.replicas)
      members.insert(*std::ranges::find(configuration.members, replica.node, &Member::node));
    sets.insert(std::move(members));
  }
  return sets;
}

bool have_all_marks(const std::vector<EpochRecord>& records, uint64_t barrier_count) {
  std::map<uint64_t, LastRecords> jobs;
  std::set<uint64_t> later_job_ids;
  for (const EpochRecord& record : records) {
    EpochRecord& last_record = jobs[record.job_id][record.member];
    if (record.epoch >= last_record.epoch) last_record = record;
    if (record.last_barrier_count >= barrier_count) later_job_ids.insert(record.job_id);
  }
  return !later_job_ids.empty() && std::ranges::all_of(later_job_ids, [&](uint64_t job_id) {
    return have_marks_of_job(jobs.at(job_id), barrier_count);
  });
}

}  // namespace tidemark
