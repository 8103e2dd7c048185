#pragma once

#include <optional>
#include <set>
#include <string>

namespace tidemark {

enum class RankActivity : uint8_t {
  starting,
  computing,
  fetching,
  committing,
  awaiting_lock,
  awaiting_condition,
  awaiting_barrier,
  exited,
  lost,
  replaying,
};

struct RankStatus {
  Rank rank{};
  RankActivity activity = RankActivity::starting;
  uint32_t restart_count = 0;
  // Barriers at which the rank has arrived.
  uint64_t arrival_count = 0;
  std::set<LockId> held_locks;
  std::optional<LockId> awaited_lock;
  // Whether every replica could replay the rank.
  bool is_protected = false;
  // It is empty for a protected rank, and for one that takes no checkpoints.
  std::string unprotected_reason;
  // The checkpoints selected since the rank started in main, and the sizes of the last and its log.
  uint64_t checkpoint_count = 0;
  uint64_t checkpoint_bytes = 0;
  uint64_t input_log_bytes = 0;
  // Whether the rank's next commit may omit the diffs of the pages that only it uses.
  bool is_replicated_by_replay = false;
  uint64_t exclusive_page_count = 0;
  // See UnverifiedResult.
  std::optional<std::string> unverified_reason;
  TIDEMARK_FIELDS(rank, activity, restart_count, arrival_count, held_locks, awaited_lock,
                  is_protected, unprotected_reason, checkpoint_count, checkpoint_bytes,
                  input_log_bytes, is_replicated_by_replay, exclusive_page_count, unverified_reason)
};

}  // namespace tidemark
