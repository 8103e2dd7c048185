#pragma once

#include "membership/planning/job_record.h"

namespace tidemark::membership {

// The difference between two records of one job. A record's size grows with the workers, and that
// of a delta only with the change.
struct RecordDelta {
  uint64_t base_version = 0;
  // This record has only the members that the base lacks, and no shards.
  JobRecord record;
  std::vector<Member> removed_members;
  std::map<ShardId, ShardPlacement> changed_shards;
  TIDEMARK_FIELDS(base_version, record, removed_members, changed_shards)
};

RecordDelta create_record_delta(const JobRecord& base, JobRecord record);
// Requires that `base` is the record with `delta.base_version`.
JobRecord apply_record_delta(const JobRecord& base, const RecordDelta& delta);

}  // namespace tidemark::membership
