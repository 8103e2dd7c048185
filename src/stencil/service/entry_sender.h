#pragma once

#include "stencil/service/model_cache.h"

namespace tidemark {

struct StencilStatistics {
  // The diffs in batches, and the sizes of their records without and with prediction.
  uint64_t predicted_diff_count = 0;
  uint64_t original_bytes = 0;
  uint64_t predicted_bytes = 0;
  // Those that a backup could not reproduce.
  uint64_t resent_diff_count = 0;
};

// The primary's end. On a slow link, bulk entries queue here instead of in the transport, and are
// encoded meanwhile. Whenever the transport is about to run empty, it gets queued entries as they
// are. So the link does not wait for slow encoders or decoders; fewer diffs are predicted instead.
class EntrySender {
 public:
  explicit EntrySender(StencilContext& context) : context_(context) {}

  // Removes entries from `envelope`, which it queues or sends. Returns whether none is left.
  bool take_entries(NodeId destination, Envelope& envelope, bool is_bulk);
  // Call after each batch of events.
  void send_queued_entries();
  void finish_stages(ShardId shard) { finished_shards_.insert(shard); }
  void handle_tick();
  void handle_result(const BatchResult& result);
  void discard_entries();

  uint64_t count_queued_bytes() const;
  double get_saved_fraction() const { return recent_saved_bytes_ / std::max(recent_bytes_, 1.0); }
  const StencilStatistics& get_statistics() const { return statistics_; }
  bool is_idle() const { return intervals_.empty() && batches_.empty(); }
  void request_stop() { models_.request_stop(); }

 private:
  struct LogKey {
    ShardId shard{};
    NodeId destination{};
    auto operator<=>(const LogKey&) const = default;
  };
  // The second element is the size of the regions.
  using IntervalKey = std::pair<LogKey, uint64_t>;

  struct Interval {
    IntervalDiffs diffs;
    ModelKey model_key;
    // Null if the interval's diffs are not queued.
    std::shared_ptr<const RegionModel> model;
    unsigned idle_tick_count = 0;
    // Whether the link has had a backlog that prediction could have shortened.
    bool had_backlog = false;
    bool has_ended = false;
  };
  using Intervals = std::map<IntervalKey, Interval>;
  // Clang 14 cannot compile std::ranges::subrange.
  struct IntervalRange {
    Intervals::iterator first;
    Intervals::iterator last;
    Intervals::iterator begin() const { return first; }
    Intervals::iterator end() const { return last; }
  };

  struct SentBatch {
    LogKey log;
    std::vector<Envelope> envelopes;
  };

  bool can_predict(LogKey log) const;
  bool has_backlog() const;
  IntervalRange get_intervals(LogKey log);
  // Counts an entry, and handles one that ends an interval or changes the committed pages.
  void observe_entry(LogKey log, uint64_t log_index, const LogEntry& entry);
  Interval& prepare_interval(LogKey log, const Region& region);
  // Sends the queued entries as they are.
  void flush_interval(NodeId destination, Interval& interval);
  size_t count_batches(LogKey log) const;
  // Returns false if no interval has a stripe that may be encoded now.
  bool start_batch();
  void encode_stripe(LogKey log, WindowPlan plan, std::shared_ptr<const RegionModel> model);
  void send_batch(PredictedEntries entries, const RegionModel& model, double seconds);
  void fill_link();

  StencilContext& context_;
  ModelCache models_{context_};
  Intervals intervals_;
  // The regions that the last interval has changed.
  std::map<IntervalKey, std::set<BlockId>> previous_regions_;
  // The last entry that changed the shard's pages in bulk.
  std::map<LogKey, uint64_t> base_log_indices_;
  // Their last entries arrive before the next send_queued_entries().
  std::set<ShardId> finished_shards_;
  // Being encoded, or not yet answered.
  std::map<uint64_t, SentBatch> batches_;
  uint64_t batch_count_ = 0;
  unsigned busy_encoder_count_ = 0;
  // This many diffs are not queued, because the backups have failed to decode.
  size_t backoff_diff_count_ = 0;
  bool is_tick_scheduled_ = false;
  // Decaying sums over all entries.
  double recent_bytes_ = 0;
  double recent_saved_bytes_ = 0;
  StencilStatistics statistics_;
};

}  // namespace tidemark
