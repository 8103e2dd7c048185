#pragma once

#include "protocol/replication/log_entry.h"
#include "protocol/replication/restart_state.h"

namespace tidemark {

// Returns whether a rank that fails or moves under automatic restart starts again in main, although
// an earlier start may have had an effect. A plain rank that has had one since its initialization
// is lost instead.
inline bool repeats_effects(const CommitRecord& record, const RestartState& restart) {
  if (record.state != RankState::alive || restart.selected) return false;
  if (restart.takes_checkpoints && restart.has_effects) return record.mode != RankMode::plain;
  return record.has_setup_effects;
}

}  // namespace tidemark
