// Messages between a shard's primary and the backups that audit its rank.
#pragma once

#include <variant>

#include "protocol/types/replay_host.h"

namespace tidemark {

// The backup replays `commit_count` commits from the checkpoint. It does not answer if it has
// replaced that checkpoint.
struct AuditRequest {
  ShardId shard{};
  CheckpointId checkpoint{};
  uint64_t commit_count = 0;
  TIDEMARK_FIELDS(shard, checkpoint, commit_count)
};

struct AuditResult {
  ShardId shard{};
  // See ReplayOutcome.
  std::string error;
  TIDEMARK_FIELDS(shard, error)
};

// The same for IntervalAudits. The receiver always answers.
struct IntervalAuditRequest {
  ShardId shard{};
  CheckpointId checkpoint{};
  uint64_t commit_count = 0;
  TIDEMARK_FIELDS(shard, checkpoint, commit_count)
};

struct IntervalAuditResult {
  ShardId shard{};
  // It is false if the receiver has replaced the checkpoint.
  bool has_run = false;
  std::string error;
  TIDEMARK_FIELDS(shard, has_run, error)
};

// Up the tree, and again if it changes; see LossToleranceSurvey.
struct LossToleranceReport {
  bool tolerates_loss = false;
  TIDEMARK_FIELDS(tolerates_loss)
};

// Down the tree.
struct LossToleranceResult {
  bool tolerates_loss = false;
  TIDEMARK_FIELDS(tolerates_loss)
};

// Up the tree, once; see ExitGate.
struct SubtreeFinished {
  TIDEMARK_FIELDS()
};

// Down the tree.
struct JobFinished {
  TIDEMARK_FIELDS()
};

using ReplayMessage =
    std::variant<AuditRequest, AuditResult, IntervalAuditRequest, IntervalAuditResult,
                 LossToleranceReport, LossToleranceResult, SubtreeFinished, JobFinished>;

}  // namespace tidemark
