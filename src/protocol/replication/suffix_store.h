#pragma once

#include <map>

#include "protocol/replication/log_entry.h"

namespace tidemark {

// The newest LogSuffix of each shard, which has all that the shard's backups may lack of the older
// ones. A node keeps one across epochs, for the recoveries; see PendingSuffixes.
class SuffixStore {
 public:
  void add_suffix(const LogSuffix& suffix) {
    LogSuffix& stored = suffixes_[suffix.shard];
    if (stored.last_index >= suffix.last_index) return;
    stored = suffix;
    // The bytes would otherwise keep a whole frame allocated.
    stored.entries = Bytes::copy_from(suffix.entries.get_view());
  }
  // Each rank's arrival follows the acknowledgement of its releases.
  void remove_before_barrier(uint64_t barrier_count) {
    std::erase_if(suffixes_,
                  [=](const auto& entry) { return entry.second.barrier_count < barrier_count; });
  }
  // Requires that all nodes have reported in the recovery of `epoch`.
  void remove_before_epoch(Epoch epoch) {
    std::erase_if(suffixes_, [=](const auto& entry) { return entry.second.epoch < epoch; });
  }

  const std::map<ShardId, LogSuffix>& get_suffixes() const { return suffixes_; }

 private:
  std::map<ShardId, LogSuffix> suffixes_;
};

}  // namespace tidemark
