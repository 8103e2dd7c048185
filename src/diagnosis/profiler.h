#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <set>

#include "diagnosis/diagnosis_options.h"
#include "diagnosis/hot_spots.h"
#include "diagnosis/writer_sample.h"

namespace tidemark {

// What a rank waits for, as its requests and replies show. The time without an open request is
// `compute`, except for the `tracking` that the worker reports with each commit, and the pause
// that it reports with each `checkpoint`. That phase includes the wait of a checkpoint's commit.
enum class Phase : uint8_t {
  compute,
  tracking,
  fetch,
  replication,
  lock,
  condition,
  barrier,
  checkpoint
};
inline constexpr std::array kPhaseNames{"compute", "tracking",  "fetch",   "replication",
                                        "lock",    "condition", "barrier", "checkpoint"};

// Divides the time of a node's workers into phases, and collects their races. Outlives the node's
// incarnations. Not thread-safe.
class Profiler {
 public:
  using Clock = std::chrono::steady_clock;

  // The bounds on spans and race messages are for the job, and are divided by `node_count`.
  Profiler(const DiagnosisOptions& options, size_t node_count);

  void record_request(Rank rank, const WorkerRequest& request, Clock::time_point now);
  void record_reply(Rank rank, const WorkerReply& reply, Clock::time_point now);
  // The worker has exited or was killed.
  void record_stop(Rank rank);
  // The same for all workers, when an incarnation ends.
  void stop_timelines();
  // Logs the first few races.
  void record_race(const std::string& description);

  // The time since the rank's last request or reply that changed its phase.
  Clock::duration get_phase_duration(Rank rank, Clock::time_point now) const;
  // The time in which the rank has not waited, over all its workers on this node.
  Clock::duration get_compute_duration(Rank rank, Clock::time_point now) const;
  // The longest current wait for a lock or a barrier.
  Clock::duration get_longest_wait(Clock::time_point now) const;

  // Adds "profile", "races", "trace" and the counter "race_count", as far as they are enabled.
  void extend_report(nlohmann::json& report, const HomeMap& home_map) const;

 private:
  struct Timeline {
    // Absent while the rank has no initialized worker.
    std::optional<Phase> phase;
    Clock::time_point phase_start;
    // The phase that follows the next Fetched or Committed, and lasts until Granted.
    Phase base_phase = Phase::compute;
    LockId awaited_lock{};
    Clock::time_point acquire_start;
    uint64_t barrier_count = 0;
    // The key of the last checkpoint in `checkpoint_costs_`.
    std::string checkpoint_cause;
    // Whether that is a commit checkpoint whose commit has no reply yet.
    bool awaits_commit = false;
    // The part of Phase::checkpoint that has interrupted Phase::compute.
    Clock::duration pause_duration{};
    std::array<Clock::duration, kPhaseNames.size()> durations{};
  };
  struct CheckpointCost {
    uint64_t count = 0;
    Clock::duration duration{};
  };
  struct Span {
    Rank rank{};
    Phase phase{};
    Clock::time_point start;
    Clock::duration duration{};
    LockId lock{};
  };

  void enter_phase(Rank rank, Timeline& timeline, Phase phase, Clock::time_point now);
  void record_writes(Rank rank, const WorkerRequest& request);
  void record_checkpoint(Rank rank, Timeline& timeline, const CheckpointRequest& request,
                         Clock::time_point now);
  void record_grant(Timeline& timeline, const Granted& granted, Clock::time_point now);
  nlohmann::json build_profile(const HomeMap& home_map) const;
  nlohmann::json encode_spans() const;

  DiagnosisOptions options_;
  size_t max_span_count_;
  size_t max_race_count_;
  std::map<Rank, Timeline> timelines_;
  HotSpots hot_spots_;
  WriterSample writer_sample_;
  // By cause.
  std::map<std::string, CheckpointCost> checkpoint_costs_;
  // The latest ones.
  std::deque<Span> spans_;
  std::set<std::string> races_;
  uint64_t race_count_ = 0;
};

}  // namespace tidemark
