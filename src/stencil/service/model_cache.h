#pragma once

#include "stencil/service/interval_diffs.h"

namespace tidemark {

// A kind of interval. A program that alternates between buffers or stages has one for each.
struct ModelKey {
  uint64_t region_size = 0;
  // The regions of that size that the interval changes, and those of the one before it.
  std::set<BlockId> changed_regions;
  std::set<BlockId> previous_regions;
  auto operator<=>(const ModelKey&) const = default;
};

// Searches models in the background, one at a time, with a few percent of a core in the long run,
// and decides whether each repays its processor time. Its clock is the time that the observed diffs
// would take on the link.
class ModelCache {
 public:
  explicit ModelCache(StencilContext& context) : context_(context) {}

  // Whether the link is slow enough that some model could repay its processor time.
  bool is_link_slow() const;
  void record_diff(size_t size);
  // The model for an interval that has changed only key.changed_regions so far. Null if there is
  // none that repays its processor time at the link's rate.
  std::shared_ptr<const RegionModel> find_model(const ModelKey& key);
  // Call at the end of an interval, before its diffs are applied.
  void search_if_due(const ModelKey& key, ShardId shard, const IntervalDiffs& diffs);
  // `seconds` is the encoder's processor time.
  void record_batch(const RegionModel& model, double saved_bytes, double seconds);
  void request_stop() { stop_source_.request_stop(); }

 private:
  struct RatedModel {
    std::shared_ptr<const RegionModel> model;
    // Decaying sums over its batches.
    double saved_bytes = 0;
    double encoding_seconds = 0;
  };
  struct Entry : RatedModel {
    double expiry_seconds = 0;
    double lifetime_factor = 0;
  };

  bool is_profitable(const RatedModel& model) const;
  Entry* find_entry(const ModelKey& key);
  std::vector<BlockId> select_regions(const ModelKey& key) const;
  void store_model(const ModelKey& key, RatedModel model, double search_seconds);

  StencilContext& context_;
  std::map<ModelKey, Entry> entries_;
  double clock_seconds_ = 0;
  double next_search_seconds_ = 0;
  unsigned search_count_ = 0;
  uint64_t batch_count_ = 0;
  std::stop_source stop_source_;
};

}  // namespace tidemark
