// The engine of a restored process. It feeds the program its input log, and verifies that the
// program repeats the recorded commits.
#pragma once

#include <list>
#include <mutex>

#include "protocol/types/page_hash.h"
#include "worker/restart/replay_view.h"

namespace tidemark {

// Returns the message for a replay that differs from the recorded execution in `difference`.
std::string describe_divergence(uint64_t commit_number, const std::string& difference);

class Replayer final : public Engine {
 public:
  // Receives the reason why the replay cannot continue, and must not return.
  using FailureHandler = void (*)(const std::string& reason);

  struct Inputs {
    // These two are the contents of the checkpoint's file and of the log's.
    std::span<const std::byte> checkpoint;
    std::span<const std::byte> log;
    // The number of commits to repeat.
    uint64_t commit_count = 0;
    uint64_t base_address = 0;
    uint64_t memory_limit_bytes = 0;
    // Null for a detached replay, which has no account in the MemoryLedger.
    WorkerChannel* channel = nullptr;
    // See ReplayPlan.
    std::span<const PageHash> page_hashes;
  };

  // `regions` and the bytes of `inputs` must outlive the replayer. Throws std::runtime_error.
  Replayer(const Inputs& inputs, const ReplayOrigin& origin, const RegionMap& regions,
           FailureHandler failure_handler);

  // Returns whether the last commit has been repeated. Then only the getters may be called.
  bool is_finished() const { return remaining_commit_count_ == 0; }
  AwaitedGrant get_awaited_grant() const { return awaited_grant_; }
  // The restart count that the recorded process had at this point.
  uint32_t get_restart_count() const { return restart_count_; }
  const LogReader& get_log() const { return log_; }
  // Returns the committed contents of `pages`, or fails unless they are all in the view.
  PageImage get_page_image(PageSet pages);

  void throw_if_failed() override {}
  std::string find_growth_error(size_t size) override;
  RegionMapped map_region(const MapRegionRequest& request) override;
  void free_region(const FreedRegion&) override {}
  bool log_decision(const std::string& label, bool value) override;
  Granted acquire_lock(LockId lock_id, const SignalBlocker& signal_blocker,
                       Deadline deadline) override;
  void start_wait(ConditionId) override { awaited_grant_ = AwaitedGrant::condition; }
  void abandon_lock(LockId) override {}
  void signal_condition(const SignalRequest&) override {}
  void commit_interval(CommitRequest request) override;
  Granted wait_for_grant(const SignalBlocker& signal_blocker, Deadline deadline) override;
  void finish_barrier() override {}
  void protect_written_pages() override {}
  bool handle_fault(const PageFault& fault) override;

 private:
  // Calls operation() under the mutex, and turns its exception into a failure of the replay.
  template <class Operation>
  auto run_locked(Operation&& operation);
  template <class Value>
  Value take_value(const std::string& label);
  Granted replay_grant(std::optional<LockId> lock_id);
  // The remaining functions require the mutex.
  void begin_interval();
  void begin_segment();
  void verify_commit(const CommitRequest& request);
  void verify_returned_pages();
  // Describes the grant or commit that ends the segment.
  std::string describe_next_operation() const;
  std::string describe_store(PageRange pages) const;
  std::string describe_pages(PageRange pages) const;
  [[noreturn]] void throw_divergence(const std::string& difference) const;

  const RegionMap& regions_;
  FailureHandler failure_handler_;
  std::mutex mutex_;
  LogReader log_;
  ReplayView view_;
  // The commit that ends the current interval, and its number since the start of the program.
  LoggedCommit next_commit_;
  uint64_t next_commit_number_;
  uint64_t remaining_commit_count_;
  // The commits before the checkpoint, and the hashes of this and the later commits.
  uint64_t origin_commit_count_;
  std::span<const PageHash> page_hashes_;
  AwaitedGrant awaited_grant_;
  uint32_t restart_count_;
  // The values that the program has not asked for yet.
  std::list<LoggedValue> values_;
};

}  // namespace tidemark
