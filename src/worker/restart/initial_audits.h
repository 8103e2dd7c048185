// Selects how a commit after a parallel region is protected until the rank's first audits have
// passed. See journal/decisions/deterministic-openmp.md.
#pragma once

#include <chrono>
#include <optional>

namespace tidemark {

// Such a commit waits for an audit of its own interval, which replays the rank from its latest
// checkpoint.
class InitialAudits {
 public:
  using Clock = std::chrono::steady_clock;
  enum class Action { none, audit, commit_checkpoint };

  // The first commits often only initialize arrays.
  static constexpr unsigned kAuditCount = 4;
  // The longest replay of earlier intervals with which an audit may delay a commit.
  static constexpr std::chrono::seconds kMaxRepeatedTime{2};

  void record_checkpoint(Clock::time_point now) { start_time_ = commit_time_ = now; }
  void record_commit(Clock::time_point now) { commit_time_ = now; }
  // Requires a checkpoint. A replay does not repeat this wait.
  void record_audit(Clock::duration duration) { *start_time_ += duration; }

  // For a commit after a region. `passed_count` includes the audits of the rank's earlier
  // processes.
  Action select_action(unsigned passed_count);

 private:
  // The time of this process's latest checkpoint, plus the duration of the audits since.
  std::optional<Clock::time_point> start_time_;
  Clock::time_point commit_time_;
  bool has_ended_ = false;
};

}  // namespace tidemark
