#include "membership/machine/throttling.h"

#include <fmt/format.h>

#include "membership/machine/withdrawal.h"

namespace tidemark::membership {
namespace {

constexpr Duration kWindowLength = 3s;
constexpr Duration kTestLength = 6s;
// The peers take part only in a test that has lasted this long.
constexpr Duration kQueryDelay = 2s;
constexpr Duration kQueryInterval = 500ms;
constexpr Duration kFirstTestDelay = 5s;
constexpr unsigned kMaxDelayDoublingCount = 7;
constexpr int kMinSpeedRatio = 4;
// A link whose probe returns within this time is not throttled.
constexpr Duration kFastProbeTime = 150ms;
// A peer that is faster than one tick cannot show that more than this is slow.
constexpr double kMaxBytesPerSecond = 2.0 * kSpeedProbeSize * (1s / kTickInterval) / kMinSpeedRatio;
// A link that carries less has stalled, or its host is overloaded.
constexpr double kMinBytesPerSecond = 62'500;
constexpr Duration kRequestLifetime = 5s;
constexpr Duration kQuarantineTime = 5s;
// The job is slower still while the node's shards and checkpoints pass its link.
constexpr double kMaxTransferSeconds = 300;

}  // namespace

void Throttling::handle_tick(const LinkUse& use) {
  measure_traffic(use);
  if (test_start_time_) return advance_test();
  const Duration delay =
      test_count_ == 0 ? 0s
                       : kFirstTestDelay * (1 << std::min(test_count_ - 1, kMaxDelayDoublingCount));
  if (!is_saturated_ || test_.is_running() || view_.now - test_end_time_ < delay) return;
  test_end_time_ = view_.now;
  ++test_count_;
  tested_bytes_per_second_ = bytes_per_second_;
  // With one other host, no test can tell which end is slow.
  if (test_.list_peers(view_.get_node()).size() < 2 || !can_withdraw_node(view_, view_.get_node()))
    return;
  test_start_time_ = view_.now;
  querying_time_ = kDistantPast;
  reports_.clear();
  test_.start_test(view_.get_node(), kTestLength, kFastProbeTime);
}

void Throttling::measure_traffic(const LinkUse& use) {
  ++tick_count_;
  if (use.has_backlog) ++backlog_tick_count_;
  const Duration length = view_.now - window_start_time_;
  if (length < kWindowLength) return;
  bytes_per_second_ =
      static_cast<double>(std::max(use.sent_bytes - window_start_use_.sent_bytes,
                                   use.received_bytes - window_start_use_.received_bytes)) /
      to_seconds(length);
  is_saturated_ = 2 * backlog_tick_count_ >= tick_count_ && bytes_per_second_ < kMaxBytesPerSecond;
  if (!is_saturated_ || kMinSpeedRatio * bytes_per_second_ < tested_bytes_per_second_)
    test_count_ = 0;
  is_starved_ = length > 2 * tick_count_ * kTickInterval;
  window_start_time_ = view_.now;
  window_start_use_ = use;
  tick_count_ = backlog_tick_count_ = 0;
}

void Throttling::advance_test() {
  if (!test_.is_running()) {
    test_start_time_.reset();
    test_end_time_ = view_.now;
    if (const std::optional<Duration> time = find_healthy_time()) request_withdrawal(*time);
    return;
  }
  if (view_.now - *test_start_time_ < kQueryDelay || view_.now - query_time_ < kQueryInterval)
    return;
  query_time_ = view_.now;
  for (const NodeId node : test_.list_peers(view_.get_node()))
    view_.send_datagram(node, SpeedQuery{});
}

// A node that is testing for another purpose does not answer, and so counts as slow.
void Throttling::handle_query(NodeId source) {
  if (source != querying_node_ || view_.now - querying_time_ >= kTestLength) {
    if (test_start_time_ || test_.is_running()) return;
    querying_node_ = source;
    querying_time_ = view_.now;
    test_.start_test(source, kTestLength - kQueryDelay, /*sufficient_time=*/0s);
  }
  view_.send_datagram(source, SpeedReport{to_milliseconds(test_.get_min_time())});
}

void Throttling::handle_report(NodeId source, const SpeedReport& report) {
  reports_[source] = std::chrono::milliseconds(report.round_trip_ms) + kTickInterval;
}

std::optional<Duration> Throttling::find_healthy_time() const {
  const size_t majority_count = test_.list_peers(view_.get_node()).size() / 2 + 1;
  if (!is_saturated_ || test_.get_min_time() <= kFastProbeTime || reports_.size() < majority_count)
    return std::nullopt;
  if (is_starved_ || bytes_per_second_ < kMinBytesPerSecond || !test_.has_low_latency())
    return std::nullopt;
  std::vector<Duration> times;
  times.reserve(reports_.size());
  for (const auto& [node, time] : reports_) times.push_back(time);
  std::ranges::sort(times);
  const Duration time = times[majority_count - 1];
  // The nodes of a host share its link.
  const std::vector<uint32_t>& hosts = view_.options.layout.host_indices;
  const double host_bytes_per_second =
      bytes_per_second_ *
      static_cast<double>(std::ranges::count(hosts, hosts[to_index(view_.get_node())]));
  const bool is_slow =
      kMinSpeedRatio * time <= test_.get_min_time() &&
      kMinSpeedRatio * host_bytes_per_second * to_seconds(time) <= 2.0 * kSpeedProbeSize;
  return is_slow ? std::optional(time) : std::nullopt;
}

void Throttling::request_withdrawal(Duration healthy_time) {
  const NodeId self = view_.get_node();
  if (!can_withdraw_node(view_, self)) return;
  const JobLayout& layout = view_.options.layout;
  const Configuration& configuration = view_.record->configuration;
  const LoadCost& cost = view_.load_cost;
  const uint64_t transfer_bytes = count_loads(layout, configuration)[to_index(self)].rank_count *
                                  (cost.shard_bytes + cost.rank_bytes);
  const bool is_transfer_short =
      static_cast<double>(transfer_bytes) <= kMaxTransferSeconds * bytes_per_second_;
  if (is_transfer_short && has_memory_for_withdrawal(layout, configuration, {self}, cost)) {
    request_ = {.quarantine_ms = to_milliseconds(kQuarantineTime),
                .max_probe_ms = to_milliseconds(2 * healthy_time),
                .bytes_per_second = static_cast<uint64_t>(bytes_per_second_)};
    request_deadline_ = view_.now + kRequestLifetime;
    return;
  }
  view_.host.log_warning(fmt::format(
      "node {} slows the job, because {}. It stays, because {}", to_index(self),
      describe_slow_link(static_cast<uint64_t>(bytes_per_second_)),
      is_transfer_short ? "the other nodes lack the memory (--memory-limit)"
                        : "its ranks would take too long to move; if it is killed, they continue "
                          "on their backups"));
}

}  // namespace tidemark::membership
