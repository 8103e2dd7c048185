// The value of the membership store: who belongs to the job, and where each shard lives.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/fields.h"
#include "common/identifiers.h"

namespace tidemark {

struct Member {
  NodeId node{};
  // Random and non-zero. Changes whenever the node loses its state.
  uint64_t incarnation = 0;
  auto operator<=>(const Member&) const = default;
  TIDEMARK_FIELDS(node, incarnation)
};

struct Replica {
  NodeId node{};
  // An in-sync replica holds every acknowledged log entry. A joining one starts each epoch empty.
  bool is_in_sync = false;
  bool operator==(const Replica&) const = default;
  TIDEMARK_FIELDS(node, is_in_sync)
};

struct ShardPlacement {
  // On distinct members. The first is the primary: it is in-sync, and its node runs the rank.
  // A replica becomes in-sync only in the successor of an epoch whose copies completed, or in
  // epoch 1, in which all shards are empty.
  std::vector<Replica> replicas;
  // Increases when the rank's worker dies or its primary changes.
  uint32_t incarnation = 0;
  // Whether its last increase was a planned move instead of a failure.
  bool has_moved = false;
  bool operator==(const ShardPlacement&) const = default;
  TIDEMARK_FIELDS(replicas, incarnation, has_moved)
};

enum class JobState : uint8_t {
  active,
  // A shard cannot have copies on two machines. Nothing is acknowledged until a node joins (P5).
  under_replicated,
  ended,
};

struct Configuration {
  Epoch epoch{};
  JobState state = JobState::active;
  // In ascending node order.
  std::vector<Member> members;
  // One per rank, then the metadata shard.
  std::vector<ShardPlacement> shards;
  // The result of an ended job.
  int exit_status = 0;
  // Why this epoch began, or why the job ended.
  std::string reason;
  // A shard or the membership store would not survive another failure. Workers start, fetch and
  // stage, but acquires, releases and barriers wait for the successor epoch (P1, P5).
  bool is_degraded = false;
  // The only ranks that the successor may move to another primary, with those primaries.
  std::map<Rank, NodeId> moving_ranks;
  // JobRecord::job_id, which differs between successive runs of one command line.
  uint64_t job_id = 0;

  uint32_t get_worker_count() const { return static_cast<uint32_t>(shards.size() - 1); }
  ShardId get_metadata_shard() const { return ShardId{get_worker_count()}; }
  const ShardPlacement& get_placement(ShardId shard) const { return shards.at(to_index(shard)); }
  NodeId get_primary(ShardId shard) const { return get_placement(shard).replicas.front().node; }
  std::span<const Replica> get_backups(ShardId shard) const {
    return std::span(get_placement(shard).replicas).subspan(1);
  }
  bool has_in_sync_backup(ShardId shard, NodeId node) const {
    return std::ranges::count(get_backups(shard), Replica{node, true}) != 0;
  }
  bool has_member(const Member& member) const {
    return std::binary_search(members.begin(), members.end(), member);
  }
  bool has_joining_replicas() const {
    for (const ShardPlacement& shard : shards) {
      for (const Replica& replica : shard.replicas) {
        if (!replica.is_in_sync) return true;
      }
    }
    return false;
  }

  // Whether the epoch ends with NodeHost::report_copies_complete(), even if it copies nothing.
  bool is_transitional() const {
    return is_degraded || !moving_ranks.empty() || has_joining_replicas();
  }

  bool operator==(const Configuration&) const = default;
  TIDEMARK_FIELDS(epoch, state, members, shards, exit_status, reason, is_degraded, moving_ranks,
                  job_id)
};

}  // namespace tidemark
