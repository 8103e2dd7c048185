#include "protocol/sync/early_arrivals.h"

#include "common/check.h"

namespace tidemark {
namespace {

constexpr size_t kMaxEmptyArrivalInputSize = 256;

}  // namespace

void EarlyArrivals::record_request(Rank rank, const WorkerRequest& request) {
  const auto entry = inputs_since_release_.find(rank);
  if (entry == inputs_since_release_.end() || std::holds_alternative<CommitRequest>(request))
    return;
  std::string& inputs = entry->second;
  const auto* logged = std::get_if<InputLogRequest>(&request);
  if (logged != nullptr && logged->streams.input == 0 &&
      inputs.size() + logged->bytes.size() <= kMaxEmptyArrivalInputSize) {
    inputs.append(reinterpret_cast<const char*>(logged->bytes.data()), logged->bytes.size());
  } else {
    inputs_since_release_.erase(entry);
  }
}

bool EarlyArrivals::prepare_commit(Rank rank, const CommitRequest& request) {
  auto inputs = inputs_since_release_.extract(rank);
  if (inputs.empty() || request.kind != CommitKind::barrier || !request.contributions.is_empty() ||
      !request.read_offsets.empty() || !request.unreproducible_event.empty()) {
    return false;
  }
  const ShardId shard = to_shard(rank);
  const RestartState& restart = replicas_.get_replica(shard).get_restart_state();
  if (!restart.selected) return false;
  // Another thread may have logged inputs during the release.
  if (restart.input_log_size - restart.committed_input_size != inputs.mapped().size()) return false;
  if (inputs.mapped() == restart.empty_arrival_inputs) return true;
  log_.append_entry(shard, EmptyArrivalEntry{std::move(inputs.mapped())});
  return false;
}

uint64_t EarlyArrivals::find_completed_barrier() const {
  uint64_t barrier = 0;
  for (const ShardId shard : replicas_.get_primary_shards()) {
    barrier = std::max(barrier, replicas_.get_replica(shard).get_header().completed_barrier);
  }
  return barrier;
}

void EarlyArrivals::restore_arrivals(uint64_t barrier) {
  for (const Rank rank : replicas_.get_local_ranks()) {
    const CommitRecord& record = replicas_.get_record(rank);
    if (record.state != RankState::alive || record.barrier_count >= barrier) continue;
    const ShardId shard = to_shard(rank);
    const RestartState& restart = replicas_.get_replica(shard).get_restart_state();
    const auto inputs = std::as_bytes(std::span(restart.empty_arrival_inputs));
    const size_t logged_size = restart.input_log_size - restart.committed_input_size;
    TIDEMARK_CHECK(record.barrier_count + 1 == barrier && logged_size <= inputs.size());
    if (logged_size != inputs.size()) {
      log_.append_entry(shard, InputEntry{Bytes::copy_from(inputs.subspan(logged_size))});
    }
    log_.append_entry(shard, CommitEntry{CommitKind::barrier});
    ++node_.statistics.restored_arrival_count;
  }
}

// A rank that repeated the interval before the barrier could access a region that it frees.
void EarlyArrivals::build_release(BarrierArrive& /*total*/, BarrierRelease& release) {
  if (release.results.freed_regions.empty()) return;
  log_.append_entry(node_.configuration->get_metadata_shard(),
                    BarrierEntry{node_.barrier_count + 1});
}

void EarlyArrivals::apply_release(const BarrierRelease& /*release*/, BarrierGate& /*gate*/) {
  for (const Rank rank : replicas_.get_local_ranks()) {
    log_.append_entry(to_shard(rank), BarrierEntry{node_.barrier_count});
  }
}

}  // namespace tidemark
