#include "node/workers/node_metrics.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

namespace tidemark {
namespace {

// The steady state spans 8 barriers, and ends before those in which a program gathers its results.
constexpr size_t kSteadyBarrierCount = 8;
constexpr size_t kFinalBarrierCount = 4;
constexpr size_t kMaxEventCount = 256;
constexpr std::chrono::seconds kBarrierLogInterval{1};

double to_seconds(std::chrono::nanoseconds duration) {
  return std::chrono::duration<double>(duration).count();
}

double get_cpu_seconds(int who) {
  rusage usage{};
  ::getrusage(who, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         1e-6 * static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

template <class Value>
void append_bounded(std::deque<Value>& values, Value value, size_t max_count) {
  values.push_back(std::move(value));
  if (values.size() > max_count) values.pop_front();
}

nlohmann::json list_replication_choices(const ProtocolStatistics& statistics) {
  nlohmann::json choices = nlohmann::json::array();
  if (statistics.omitting_commit_count != 0)
    choices.push_back({{"mode", "replay"}, {"commit_count", statistics.omitting_commit_count}});
  for (size_t index = 0; index < kDiffReasonTexts.size(); ++index) {
    if (const uint64_t count = statistics.diff_commit_counts.at(index)) {
      choices.push_back(
          {{"mode", "diffs"}, {"reason", kDiffReasonTexts.at(index)}, {"commit_count", count}});
    }
  }
  return choices;
}

}  // namespace

void NodeMetrics::record_message(TrafficClass traffic_class, size_t size_bytes) {
  current_.sent_bytes.at(static_cast<size_t>(traffic_class)) += size_bytes;
  ++current_.sent_message_count;
}

void NodeMetrics::record_barrier(uint64_t barrier_count, const ProtocolStatistics& statistics) {
  if (const auto now = std::chrono::steady_clock::now(); now >= next_barrier_log_time_) {
    next_barrier_log_time_ = now + kBarrierLogInterval;
    spdlog::debug("passed barrier {}", barrier_count);
  }
  current_.barrier_count = barrier_count;
  current_.statistics = statistics;
  append_bounded(barrier_samples_, current_, kSteadyBarrierCount + kFinalBarrierCount + 1);
}

void NodeMetrics::record_epoch(const Configuration& configuration) {
  const auto now = std::chrono::steady_clock::now();
  if (!epochs_.empty() && !epochs_.back().contains("recovery_seconds")) record_recovery();
  spdlog::debug("entered epoch {}", to_index(configuration.epoch));
  epoch_start_ = now;
  ++epoch_count_;
  append_bounded(epochs_,
                 {{"epoch", to_index(configuration.epoch)},
                  {"unix_time", to_seconds(std::chrono::system_clock::now().time_since_epoch())},
                  {"reason", configuration.reason},
                  {"member_count", configuration.members.size()},
                  {"copies_shards", configuration.has_joining_replicas()}},
                 kMaxEventCount);
}

void NodeMetrics::record_recovery() {
  epochs_.back()["recovery_seconds"] = to_seconds(std::chrono::steady_clock::now() - epoch_start_);
  spdlog::debug("the recovery has ended");
}

void NodeMetrics::record_restart(Rank rank, std::chrono::steady_clock::duration start_time) {
  spdlog::debug("restarted rank {} in {:.3f} s", to_index(rank), to_seconds(start_time));
  append_bounded(restarts_, {{"rank", to_index(rank)}, {"start_seconds", to_seconds(start_time)}},
                 kMaxEventCount);
}

void NodeMetrics::record_memory(uint64_t size_bytes) {
  peak_memory_bytes_ = std::max(peak_memory_bytes_, size_bytes);
}

nlohmann::json NodeMetrics::subtract_samples(const Sample& last, const Sample& first) {
  nlohmann::json counters{
      {"sent_message_count", last.sent_message_count - first.sent_message_count}};
  constexpr std::array kTrafficNames{"replication_bytes", "coherence_bytes", "migration_bytes",
                                     "recovery_bytes", "checkpoint_bytes"};
  uint64_t sent_bytes = 0;
  for (size_t index = 0; index < kTrafficNames.size(); ++index) {
    const uint64_t size = last.sent_bytes.at(index) - first.sent_bytes.at(index);
    counters[kTrafficNames.at(index)] = size;
    sent_bytes += size;
  }
  counters["sent_bytes"] = sent_bytes;
  using Statistics = ProtocolStatistics;
  for (const auto& [name, member] :
       {std::pair{"commit_count", &Statistics::commit_count},
        {"acquire_count", &Statistics::acquire_count},
        {"unconfirmed_grant_count", &Statistics::unconfirmed_grant_count},
        {"early_release_count", &Statistics::early_release_count},
        {"refused_suffix_count", &Statistics::refused_suffix_count},
        {"published_suffix_bytes", &Statistics::published_suffix_bytes},
        {"received_suffix_bytes", &Statistics::received_suffix_bytes},
        {"delayed_grant_count", &Statistics::delayed_grant_count},
        {"restored_suffix_count", &Statistics::restored_suffix_count},
        {"remote_fetch_count", &Statistics::remote_fetch_count},
        {"received_page_count", &Statistics::received_page_count},
        {"repeated_page_count", &Statistics::repeated_page_count},
        {"pushed_page_count", &Statistics::pushed_page_count},
        {"prepared_diff_count", &Statistics::prepared_diff_count},
        {"patched_page_count", &Statistics::patched_page_count},
        {"diff_page_count", &Statistics::diff_page_count},
        {"unsent_page_count", &Statistics::unsent_page_count},
        {"resent_page_count", &Statistics::resent_page_count},
        {"rebuilt_page_count", &Statistics::rebuilt_page_count},
        {"passed_audit_count", &Statistics::passed_audit_count},
        {"exclusive_page_count", &Statistics::exclusive_page_count},
        {"returned_page_count", &Statistics::returned_page_count},
        {"recall_timeout_count", &Statistics::recall_timeout_count},
        {"evicted_page_count", &Statistics::evicted_page_count},
        {"migrated_page_count", &Statistics::migrated_page_count},
        {"reordered_region_count", &Statistics::reordered_region_count},
        {"combined_page_count", &Statistics::combined_page_count},
        {"revalidation_count", &Statistics::revalidation_count}}) {
    // The protocol's counts start again after an eviction.
    counters[name] =
        last.statistics.*member - std::min(first.statistics.*member, last.statistics.*member);
  }
  return counters;
}

nlohmann::json NodeMetrics::build_report(const ProtocolStatistics& statistics) const {
  Sample total = current_;
  total.statistics = statistics;
  nlohmann::json counters = subtract_samples(total, {});
  counters.update({{"node_cpu_seconds", get_cpu_seconds(RUSAGE_SELF)},
                   {"cpu_seconds", get_cpu_seconds(RUSAGE_SELF) + get_cpu_seconds(RUSAGE_CHILDREN)},
                   {"peak_memory_bytes", peak_memory_bytes_},
                   {"live_interval_count", statistics.live_interval_count},
                   {"live_diff_count", statistics.live_diff_count},
                   {"live_log_entry_count", statistics.live_log_entry_count},
                   {"live_notice_count", statistics.live_notice_count},
                   {"live_lock_count", statistics.live_lock_count},
                   {"cached_page_count", statistics.cached_page_count},
                   {"replica_page_count", statistics.replica_page_count}});
  nlohmann::json report{{"counters", counters},
                        {"epoch_count", epoch_count_},
                        {"epochs", epochs_},
                        {"restarts", restarts_}};
  report["replication_choices"] = list_replication_choices(statistics);
  if (checkpoints_.checkpoint_count != 0 || checkpoints_.peak_disk_bytes != 0) {
    report["checkpoints"] = {{"count", checkpoints_.checkpoint_count},
                             {"file_bytes", checkpoints_.file_bytes},
                             {"pause_seconds", checkpoints_.pause_seconds},
                             {"max_pause_seconds", checkpoints_.max_pause_seconds},
                             {"input_log_bytes", checkpoints_.input_log_bytes},
                             {"max_disk_bytes", checkpoints_.peak_disk_bytes},
                             {"replay_count", checkpoints_.replay_count},
                             {"detached_replay_count", checkpoints_.detached_replay_count}};
  }
  if (barrier_samples_.size() > kFinalBarrierCount + 1) {
    const Sample& first = barrier_samples_.front();
    const Sample& last = barrier_samples_[barrier_samples_.size() - 1 - kFinalBarrierCount];
    report["steady_state"] = subtract_samples(last, first);
    report["steady_state"]["barrier_count"] = last.barrier_count - first.barrier_count;
  }
  return report;
}

}  // namespace tidemark
