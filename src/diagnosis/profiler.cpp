#include "diagnosis/profiler.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

using nlohmann::json;

constexpr size_t kMaxJobSpanCount = 400'000;
// Keeps a node's report within the line that the launcher accepts.
constexpr size_t kMaxNodeSpanCount = 200'000;
constexpr size_t kMaxJobRaceCount = 20;
// A cause can contain a path, which may differ in each step.
constexpr size_t kMaxCauseCount = 32;

double to_seconds(Profiler::Clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

Profiler::Profiler(const DiagnosisOptions& options, size_t node_count)
    : options_(options),
      max_span_count_(std::min(kMaxJobSpanCount / (options.has_trace_per_node ? 1 : node_count),
                               kMaxNodeSpanCount)),
      max_race_count_(std::max<size_t>(kMaxJobRaceCount / node_count, 1)) {}

void Profiler::enter_phase(Rank rank, Timeline& timeline, Phase phase, Clock::time_point now) {
  if (!timeline.phase || timeline.phase == phase) return;
  const Clock::duration duration = now - timeline.phase_start;
  timeline.durations[to_index(*timeline.phase)] += duration;
  if (timeline.phase == Phase::checkpoint) {
    checkpoint_costs_[timeline.checkpoint_cause].duration += duration;
  }
  if (options_.is_tracing) {
    if (spans_.size() == max_span_count_) spans_.pop_front();
    spans_.push_back(
        {rank, *timeline.phase, timeline.phase_start, duration, timeline.awaited_lock});
  }
  timeline.phase = phase;
  timeline.phase_start = now;
}

void Profiler::record_writes(Rank rank, const WorkerRequest& request) {
  if (const auto* stage = std::get_if<StageRequest>(&request)) {
    writer_sample_.record_write(rank, {stage->diff.block, stage->diff.pages});
  } else if (const auto* commit = std::get_if<CommitRequest>(&request)) {
    for (const PageSet& pages : commit->omitted_pages) writer_sample_.record_write(rank, pages);
  }
}

void Profiler::record_request(Rank rank, const WorkerRequest& request, Clock::time_point now) {
  if (options_.is_profiling) record_writes(rank, request);
  Timeline& timeline = timelines_[rank];
  if (std::holds_alternative<FetchRequest>(request) ||
      std::holds_alternative<OrderRequest>(request)) {
    enter_phase(rank, timeline, Phase::fetch, now);
  } else if (const auto* commit = std::get_if<CommitRequest>(&request)) {
    if (commit->kind != CommitKind::release) timeline.base_phase = Phase::barrier;
    enter_phase(rank, timeline, timeline.awaits_commit ? Phase::checkpoint : Phase::replication,
                now);
    // Other threads may fault while the rank waits.
    Clock::duration& compute = timeline.durations[to_index(Phase::compute)];
    const Clock::duration tracking = std::min(
        compute,
        std::chrono::duration_cast<Clock::duration>(std::chrono::nanoseconds(commit->tracking_ns)));
    compute -= tracking;
    timeline.durations[to_index(Phase::tracking)] += tracking;
  } else if (const auto* checkpoint = std::get_if<CheckpointRequest>(&request)) {
    record_checkpoint(rank, timeline, *checkpoint, now);
  } else if (const auto* output = std::get_if<OutputRequest>(&request);
             output != nullptr && output->selects_checkpoint) {
    timeline.awaits_commit = false;
  } else if (output != nullptr || std::holds_alternative<CommitAuditRequest>(request) ||
             std::holds_alternative<FileLockRequest>(request)) {
    enter_phase(rank, timeline, Phase::replication, now);
  } else if (const auto* acquire = std::get_if<AcquireRequest>(&request)) {
    enter_phase(rank, timeline, timeline.base_phase = Phase::lock, now);
    timeline.awaited_lock = acquire->lock;
    timeline.acquire_start = now;
  } else if (std::holds_alternative<WaitRequest>(request)) {
    enter_phase(rank, timeline, timeline.base_phase = Phase::condition, now);
  }
}

void Profiler::record_reply(Rank rank, const WorkerReply& reply, Clock::time_point now) {
  Timeline& timeline = timelines_[rank];
  if (std::holds_alternative<Initialized>(reply)) {
    timeline.phase = timeline.base_phase = Phase::compute;
    timeline.phase_start = now;
    timeline.awaits_commit = false;
  } else if (const auto* granted = std::get_if<Granted>(&reply)) {
    if (!granted->is_interruption) record_grant(timeline, *granted, now);
  } else if (const auto* fetched = std::get_if<Fetched>(&reply)) {
    if (options_.is_profiling) hot_spots_.record_copies(fetched->sources);
  }
  const bool awaits_commit = timeline.awaits_commit && !std::holds_alternative<Committed>(reply);
  enter_phase(rank, timeline, awaits_commit ? Phase::checkpoint : timeline.base_phase, now);
  timeline.awaits_commit = awaits_commit;
}

void Profiler::record_checkpoint(Rank rank, Timeline& timeline, const CheckpointRequest& request,
                                 Clock::time_point now) {
  if (!timeline.phase) return;
  const Clock::duration pause = std::min<Clock::duration>(
      std::chrono::nanoseconds(request.pause_ns), now - timeline.phase_start);
  if (timeline.phase == Phase::compute) timeline.pause_duration += pause;
  enter_phase(rank, timeline, Phase::checkpoint, now - pause);
  const bool is_listed =
      checkpoint_costs_.size() < kMaxCauseCount || checkpoint_costs_.contains(request.cause);
  timeline.checkpoint_cause = is_listed ? request.cause : "other causes";
  timeline.awaits_commit = request.is_part_of_commit;
  ++checkpoint_costs_[timeline.checkpoint_cause].count;
}

void Profiler::record_grant(Timeline& timeline, const Granted& granted, Clock::time_point now) {
  const Phase phase = std::exchange(timeline.base_phase, Phase::compute);
  if (phase == Phase::barrier) timeline.barrier_count = granted.barrier_count;
  if (!options_.is_profiling) return;
  hot_spots_.record_copies(granted.refreshed_pages);
  if (phase == Phase::lock) {
    hot_spots_.record_acquire(timeline.awaited_lock, to_seconds(now - timeline.acquire_start));
  }
}

void Profiler::record_stop(Rank rank) { timelines_[rank].phase.reset(); }

void Profiler::stop_timelines() {
  for (auto& [rank, timeline] : timelines_) timeline.phase.reset();
}

void Profiler::record_race(const std::string& description) {
  ++race_count_;
  if (races_.size() < max_race_count_ && races_.insert(description).second) {
    spdlog::warn("{}", description);
  }
}

Profiler::Clock::duration Profiler::get_phase_duration(Rank rank, Clock::time_point now) const {
  const auto timeline = timelines_.find(rank);
  if (timeline == timelines_.end() || !timeline->second.phase) return {};
  return now - timeline->second.phase_start;
}

Profiler::Clock::duration Profiler::get_compute_duration(Rank rank, Clock::time_point now) const {
  const auto entry = timelines_.find(rank);
  if (entry == timelines_.end()) return {};
  const Timeline& timeline = entry->second;
  return timeline.durations[to_index(Phase::compute)] +
         timeline.durations[to_index(Phase::tracking)] + timeline.pause_duration +
         (timeline.phase == Phase::compute ? now - timeline.phase_start : Clock::duration{});
}

Profiler::Clock::duration Profiler::get_longest_wait(Clock::time_point now) const {
  Clock::duration duration{};
  for (const auto& [rank, timeline] : timelines_) {
    if (timeline.phase != Phase::lock && timeline.phase != Phase::barrier) continue;
    duration = std::max(duration, now - timeline.phase_start);
  }
  return duration;
}

json Profiler::build_profile(const HomeMap& home_map) const {
  json ranks = json::array();
  for (const auto& [rank, timeline] : timelines_) {
    json seconds;
    for (size_t index = 0; index < kPhaseNames.size(); ++index) {
      seconds[kPhaseNames[index]] = to_seconds(timeline.durations[index]);
    }
    ranks.push_back({{"rank", to_index(rank)},
                     {"barrier_count", timeline.barrier_count},
                     {"seconds", seconds}});
  }
  json causes = json::array();
  for (const auto& [cause, cost] : checkpoint_costs_) {
    causes.push_back(
        {{"cause", cause}, {"count", cost.count}, {"seconds", to_seconds(cost.duration)}});
  }
  return {{"ranks", ranks},
          {"checkpoint_causes", causes},
          {"pages", hot_spots_.list_pages(home_map)},
          {"locks", hot_spots_.list_locks()},
          {"sampled_writes", writer_sample_.list_writes()}};
}

// Each span is [rank, phase, Unix time in ns, duration in ns, lock].
json Profiler::encode_spans() const {
  const std::chrono::nanoseconds clock_offset =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  json spans = json::array();
  for (const Span& span : spans_) {
    spans.push_back({to_index(span.rank), to_index(span.phase),
                     (span.start.time_since_epoch() + clock_offset).count(),
                     std::chrono::nanoseconds(span.duration).count(), to_index(span.lock)});
  }
  return spans;
}

void Profiler::extend_report(json& report, const HomeMap& home_map) const {
  if (options_.is_profiling) report["profile"] = build_profile(home_map);
  if (options_.is_tracing) report["trace"] = encode_spans();
  if (!options_.is_checking_races) return;
  report["races"] = races_;
  report["counters"]["race_count"] = race_count_;
}

}  // namespace tidemark
