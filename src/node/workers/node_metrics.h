#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <nlohmann/json.hpp>

#include "protocol/engine/messages.h"
#include "protocol/types/configuration.h"
#include "protocol/types/statistics.h"

namespace tidemark {

struct CheckpointStatistics {
  uint64_t checkpoint_count = 0;
  uint64_t file_bytes = 0;
  double pause_seconds = 0;
  double max_pause_seconds = 0;
  uint64_t input_log_bytes = 0;
  // For the node's own ranks and for those that it backs up.
  uint64_t peak_disk_bytes = 0;
  uint64_t replay_count = 0;
  uint64_t detached_replay_count = 0;
};

// Collects the figures of `--report` over all incarnations of a node.
class NodeMetrics {
 public:
  void record_message(TrafficClass traffic_class, size_t size_bytes);
  // Called when a barrier has completed, with the protocol's event counts.
  void record_barrier(uint64_t barrier_count, const ProtocolStatistics& statistics);
  void record_epoch(const Configuration& configuration);
  // The latest epoch has finished its recovery.
  void record_recovery();
  void record_restart(Rank rank, std::chrono::steady_clock::duration start_time);
  void record_memory(uint64_t size_bytes);
  CheckpointStatistics& get_checkpoint_statistics() { return checkpoints_; }

  nlohmann::json build_report(const ProtocolStatistics& statistics) const;

 private:
  struct Sample {
    uint64_t barrier_count = 0;
    std::array<uint64_t, 5> sent_bytes{};
    uint64_t sent_message_count = 0;
    ProtocolStatistics statistics;
  };

  // The counters' increase from `first` to `last`.
  static nlohmann::json subtract_samples(const Sample& last, const Sample& first);

  Sample current_;
  CheckpointStatistics checkpoints_;
  std::deque<Sample> barrier_samples_;
  std::deque<nlohmann::json> epochs_;
  std::deque<nlohmann::json> restarts_;
  std::chrono::steady_clock::time_point epoch_start_;
  std::chrono::steady_clock::time_point next_barrier_log_time_;
  uint64_t epoch_count_ = 0;
  uint64_t peak_memory_bytes_ = 0;
};

}  // namespace tidemark
