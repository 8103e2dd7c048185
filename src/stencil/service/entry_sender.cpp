#include "stencil/service/entry_sender.h"

namespace tidemark {
namespace {

// The transport keeps unsent data for this long, which covers a late tick.
constexpr double kLinkReserveSeconds = 0.01;
// With a shorter backlog, the link has sent the diffs before a batch is encoded and decoded.
constexpr double kMinBacklogSeconds = 0.08;
// Unanswered batches for each encoder, which bound the wait for a slow decoder. Each log may have
// kMinLogBatchCount, so that a stalled backup delays no other.
constexpr size_t kEncoderBatchCount = 6;
constexpr size_t kMinLogBatchCount = 2;
// After a batch that mostly failed, this many diffs are not predicted for each one that it lost.
constexpr size_t kBackoffFactor = 16;
// A program can map regions of ever new sizes (I6).
constexpr size_t kMaxHistoryCount = 4096;
// Several steps of a full node.
constexpr double kMaxRecentBytes = 1e9;

}  // namespace

// A joining backup lacks the committed pages.
bool EntrySender::can_predict(LogKey log) const {
  const std::vector<Replica>& replicas = context_.configuration->get_placement(log.shard).replicas;
  // A backup's unsent pages are stale, so most predictions would fail.
  const bool has_unsent_pages =
      !context_.protocol.get_replica(log.shard).get_header().unsent_pages.empty();
  return context_.protocol.is_running() && (!has_unsent_pages || context_.is_forced()) &&
         std::find(replicas.begin() + 1, replicas.end(), Replica{log.destination, true}) !=
             replicas.end();
}

bool EntrySender::has_backlog() const {
  const LinkState link = context_.host.get_link_state();
  return static_cast<double>(link.backlog_bytes + count_queued_bytes()) >=
         kMinBacklogSeconds * link.bytes_per_second;
}

EntrySender::IntervalRange EntrySender::get_intervals(LogKey log) {
  return {intervals_.lower_bound({log, 0}), intervals_.upper_bound({log, UINT64_MAX})};
}

void EntrySender::observe_entry(LogKey log, uint64_t log_index, const LogEntry& entry) {
  recent_bytes_ += static_cast<double>(get_payload_size(entry));
  if (recent_bytes_ > kMaxRecentBytes) {
    recent_bytes_ /= 2;
    recent_saved_bytes_ /= 2;
  }
  if (std::holds_alternative<ApplyOwnEntry>(entry) || std::holds_alternative<InstallEntry>(entry)) {
    // A batch waits for its base, and so for all entries before it.
    for (auto& [key, interval] : get_intervals(log)) flush_interval(log.destination, interval);
    base_log_indices_[log] = log_index;
  }
  if (!ends_interval(entry)) return;
  for (auto& [key, interval] : get_intervals(log)) {
    if (std::exchange(interval.has_ended, true)) continue;
    // The first interval usually initializes the arrays, and so resembles no later one.
    if (interval.had_backlog && previous_regions_.contains(key)) {
      models_.search_if_due(interval.model_key, log.shard, interval.diffs);
    }
    if (previous_regions_.size() == kMaxHistoryCount) previous_regions_.clear();
    previous_regions_[key] = interval.model_key.changed_regions;
  }
}

EntrySender::Interval& EntrySender::prepare_interval(LogKey log, const Region& region) {
  const IntervalKey key{log, region.size};
  auto entry = intervals_.find(key);
  if (entry != intervals_.end() && entry->second.has_ended) {
    flush_interval(log.destination, entry->second);
    intervals_.erase(entry);
  }
  entry = intervals_.try_emplace(key, Interval{{context_, log.shard, region.size}, {region.size}})
              .first;
  Interval& interval = entry->second;
  if (interval.model_key.changed_regions.insert(region.first_block).second) {
    if (previous_regions_.contains(key))
      interval.model_key.previous_regions = previous_regions_[key];
    auto model = models_.find_model(interval.model_key);
    // The new model may not predict every queued region.
    if (model != interval.model) flush_interval(log.destination, interval);
    interval.model = std::move(model);
  }
  interval.had_backlog = interval.had_backlog || has_backlog();
  interval.idle_tick_count = 0;
  return interval;
}

bool EntrySender::take_entries(NodeId destination, Envelope& envelope, bool is_bulk) {
  auto* append = std::get_if<LogAppend>(&envelope.message);
  if (append == nullptr || context_.options.policy == StencilPolicy::never) return false;
  const LogKey log{append->shard, destination};
  const bool is_tracking = is_bulk && models_.is_link_slow() && can_predict(log);
  std::vector<LogEntry> entries = std::exchange(append->entries, {});
  const uint64_t first_index = append->first_index;
  // `append` collects each run of entries that are not queued.
  for (size_t index = 0; index < entries.size(); ++index) {
    observe_entry(log, first_index + index, entries[index]);
    const BlockDiff* diff =
        is_tracking ? context_.find_delta_diff(log.shard, entries[index]) : nullptr;
    const Region* region =
        diff != nullptr ? context_.protocol.get_home_map().find_region(diff->block) : nullptr;
    if (region == nullptr) {
      append->entries.push_back(std::move(entries[index]));
      continue;
    }
    models_.record_diff(diff->bytes.size());
    Interval& interval = prepare_interval(log, *region);
    if (backoff_diff_count_ != 0) --backoff_diff_count_;
    std::optional<Envelope> queued;
    if (backoff_diff_count_ == 0 && interval.model &&
        interval.model->predicts_region(region->first_block)) {
      if (!append->entries.empty()) context_.host.send_envelope(destination, envelope, is_bulk);
      append->first_index = first_index + index;
      append->entries = {entries[index]};
      queued = envelope;
      ++append->first_index;
      append->entries.clear();
    } else {
      append->entries.push_back(entries[index]);
    }
    if (std::optional<Envelope> replaced = interval.diffs.add_diff(
            region->first_block, first_index + index, *diff, std::move(queued))) {
      context_.host.send_envelope(destination, std::move(*replaced), true);
    }
  }
  return append->entries.empty() && !entries.empty();
}

void EntrySender::flush_interval(NodeId destination, Interval& interval) {
  while (interval.diffs.get_queued_bytes() != 0) {
    context_.host.send_envelope(destination, interval.diffs.take_entry(nullptr), true);
  }
}

uint64_t EntrySender::count_queued_bytes() const {
  uint64_t size = 0;
  for (const auto& [key, interval] : intervals_) size += interval.diffs.get_queued_bytes();
  return size;
}

void EntrySender::handle_tick() {
  is_tick_scheduled_ = false;
  for (auto& [key, interval] : intervals_) ++interval.idle_tick_count;
}

void EntrySender::send_queued_entries() {
  for (auto& [key, interval] : intervals_) {
    if (!finished_shards_.contains(key.first.shard)) continue;
    interval.idle_tick_count = context_.options.max_idle_tick_count;
  }
  finished_shards_.clear();
  if (count_queued_bytes() != 0) {
    fill_link();
    while (busy_encoder_count_ < context_.options.get_encoder_count() && start_batch()) continue;
    if (!std::exchange(is_tick_scheduled_, true)) context_.host.schedule_tick();
  }
  std::erase_if(intervals_, [](const auto& entry) {
    return entry.second.has_ended && entry.second.diffs.get_queued_bytes() == 0;
  });
}

void EntrySender::fill_link() {
  const LinkState link = context_.host.get_link_state();
  double missing_size =
      kLinkReserveSeconds * link.bytes_per_second - static_cast<double>(link.unsent_bytes);
  while (missing_size > 0) {
    auto& [key, interval] = *std::ranges::max_element(
        intervals_, {}, [](const auto& entry) { return entry.second.diffs.get_queued_bytes(); });
    if (interval.diffs.get_queued_bytes() == 0) return;
    Envelope envelope = interval.diffs.take_entry(interval.model.get());
    missing_size -= static_cast<double>(find_staged_diff(envelope)->bytes.size());
    context_.host.send_envelope(key.first.destination, std::move(envelope), true);
  }
}

size_t EntrySender::count_batches(LogKey log) const {
  return std::ranges::count(batches_, log, [](const auto& entry) { return entry.second.log; });
}

// The batches of one log are decoded one after the other, so those of different logs alternate.
bool EntrySender::start_batch() {
  if (!has_backlog()) return false;
  std::multimap<size_t, Intervals::value_type*> candidates;
  for (auto& entry : intervals_) {
    if (entry.second.diffs.get_queued_bytes() == 0) continue;
    candidates.emplace(count_batches(entry.first.first), &entry);
  }
  for (const auto& [batch_count, entry] : candidates) {
    if (batch_count >= kMinLogBatchCount &&
        batches_.size() >= kEncoderBatchCount * context_.options.get_encoder_count()) {
      return false;
    }
    auto& [key, interval] = *entry;
    const bool is_complete =
        interval.has_ended || interval.idle_tick_count >= context_.options.max_idle_tick_count;
    if (std::optional<WindowPlan> plan = interval.diffs.take_stripe(*interval.model, is_complete)) {
      encode_stripe(key.first, std::move(*plan), interval.model);
      return true;
    }
  }
  return false;
}

void EntrySender::encode_stripe(LogKey log, WindowPlan plan,
                                std::shared_ptr<const RegionModel> model) {
  if (!context_.has_memory_for(plan.diffs.size() + plan.input_diffs.size())) {
    for (Envelope& envelope : plan.envelopes) {
      context_.host.send_envelope(log.destination, std::move(envelope), true);
    }
    return;
  }
  ArrayWindow window = context_.build_window(log.shard, plan.first_offset, plan.inputs);
  PredictedEntries entries{context_.configuration->epoch,
                           log.shard,
                           ++batch_count_,
                           base_log_indices_[log],
                           plan.first_offset,
                           std::move(plan.inputs),
                           plan.envelopes};
  for (Envelope& envelope : entries.envelopes) find_staged_diff(envelope)->bytes = {};
  batches_[batch_count_] = {log, std::move(plan.envelopes)};
  ++busy_encoder_count_;
  context_.run_in_background(
      [entries = std::move(entries), window = std::move(window), plan = std::move(plan),
       model]() mutable {
        for (const WindowDiff& diff : plan.input_diffs) window.apply_diff(diff);
        entries.batch = encode_batch(window, model->model, plan.diffs);
        return std::move(entries);
      },
      [this, model](PredictedEntries encoded, double seconds) {
        --busy_encoder_count_;
        send_batch(std::move(encoded), *model, seconds);
      });
}

void EntrySender::send_batch(PredictedEntries entries, const RegionModel& model, double seconds) {
  const auto batch = batches_.find(entries.batch_index);
  if (batch == batches_.end()) return;
  uint64_t original_size = 0;
  for (Envelope& envelope : batch->second.envelopes) {
    original_size += find_staged_diff(envelope)->bytes.size();
  }
  const uint64_t size = entries.batch.count_record_bytes();
  const double saved_bytes = static_cast<double>(original_size) - static_cast<double>(size);
  models_.record_batch(model, saved_bytes, seconds);
  recent_saved_bytes_ += saved_bytes;
  statistics_.predicted_diff_count += entries.envelopes.size();
  statistics_.original_bytes += original_size;
  statistics_.predicted_bytes += size;
  context_.host.send_stencil_message(batch->second.log.destination, std::move(entries), true);
}

void EntrySender::handle_result(const BatchResult& result) {
  // An earlier incarnation of this node may have used the same batch index.
  if (!context_.configuration || result.epoch != context_.configuration->epoch) return;
  auto batch = batches_.extract(result.batch_index);
  if (!batch) return;
  auto& [log, envelopes] = batch.mapped();
  for (const uint32_t index : result.missing_indices) {
    context_.host.send_envelope(log.destination, std::move(envelopes.at(index)), true);
  }
  statistics_.resent_diff_count += result.missing_indices.size();
  if (2 * result.missing_indices.size() > envelopes.size() && !context_.is_forced()) {
    backoff_diff_count_ += kBackoffFactor * result.missing_indices.size();
  }
}

void EntrySender::discard_entries() {
  intervals_.clear();
  batches_.clear();
  previous_regions_.clear();
  base_log_indices_.clear();
}

}  // namespace tidemark
