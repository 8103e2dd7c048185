// A mark reaches only the members of its epoch, so a resume from the hosts' own disks must show
// that the job has never continued without all of them. See docs/design/process-snapshots.md.
#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "protocol/types/configuration.h"

namespace tidemark {

inline constexpr std::string_view kEpochExtension = ".epoch";

// It is durable before `member` enters `epoch`.
struct EpochRecord {
  uint64_t job_id = 0;
  Member member;
  Epoch epoch{};
  // The member has all of the job's marks from this barrier on.
  uint64_t first_barrier_count = UINT64_MAX;
  // The job may have changed files after the snapshots up to this barrier.
  uint64_t last_barrier_count = 0;
  // For each shard of the member, the members with a replica. No later epoch lacks all of them.
  std::set<std::set<Member>> replica_sets;
  TIDEMARK_FIELDS(job_id, member, epoch, first_barrier_count, last_barrier_count, replica_sets)
};

std::set<std::set<Member>> list_replica_sets(const Configuration& configuration, NodeId node);

// Whether the disks with `records` have all marks that any job has made since `barrier_count`.
bool have_all_marks(const std::vector<EpochRecord>& records, uint64_t barrier_count);

}  // namespace tidemark
