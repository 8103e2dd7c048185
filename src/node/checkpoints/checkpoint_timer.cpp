#include "node/checkpoints/checkpoint_timer.h"

#include <algorithm>

namespace tidemark {
namespace {

// A rank that keeps losing its protection spends at most a twentieth of its time on checkpoints.
constexpr int kRetryPauseFactor = 20;
// The delay of a retry doubles, unless the last loss is this many delays ago.
constexpr int kQuietDelayCount = 4;
constexpr std::chrono::milliseconds kMinRetryDelay{50};

}  // namespace

void CheckpointTimer::add_worker(Rank rank, Duration compute_time, bool has_replayed) {
  workers_[rank] = {.due_compute_time =
                        has_replayed ? Duration{} : compute_time + max_replay_time_};
}

void CheckpointTimer::record_checkpoint(Rank rank, Duration compute_time, Duration pause) {
  Worker& worker = workers_.at(rank);
  worker.due_compute_time = compute_time + max_replay_time_;
  worker.last_pause = pause;
  worker.retry_time = TimePoint::max();
}

void CheckpointTimer::record_lost_protection(Rank rank, TimePoint now) {
  const auto entry = workers_.find(rank);
  if (entry == workers_.end()) return;
  Worker& worker = entry->second;
  const Duration first_delay =
      std::max<Duration>(kMinRetryDelay, kRetryPauseFactor * worker.last_pause);
  const bool is_repeated = now - worker.last_loss_time < kQuietDelayCount * worker.retry_delay;
  worker.retry_delay = std::max(
      first_delay, is_repeated ? std::min(2 * worker.retry_delay, max_replay_time_) : Duration{});
  worker.last_loss_time = now;
  worker.retry_time = std::min(worker.retry_time > now ? worker.retry_time : TimePoint::max(),
                               now + worker.retry_delay);
  worker.due_compute_time = Duration::max();
}

bool CheckpointTimer::is_due(Rank rank, Duration compute_time, TimePoint now) const {
  const auto worker = workers_.find(rank);
  return worker != workers_.end() &&
         (compute_time >= worker->second.due_compute_time || now >= worker->second.retry_time);
}

}  // namespace tidemark
