#include "stencil/service/entry_receiver.h"

namespace tidemark {

// A primary predicts only for a backup that has acknowledged its log in this epoch, so no batch or
// input belongs to a later one.
void EntryReceiver::deliver_envelope(NodeId source, Envelope envelope) {
  const auto* append = std::get_if<LogAppend>(&envelope.message);
  if (append != nullptr && context_.options.policy != StencilPolicy::never &&
      context_.configuration && envelope.epoch == context_.configuration->epoch &&
      context_.configuration->get_primary(append->shard) == source) {
    record_entries(*append);
  }
  context_.host.deliver_envelope(source, std::move(envelope));
}

void EntryReceiver::record_entries(const LogAppend& append) {
  for (size_t index = 0; index < append.entries.size(); ++index) {
    const uint64_t log_index = append.first_index + index;
    if (ends_interval(append.entries[index])) logs_[append.shard].interval_ends.insert(log_index);
    const BlockDiff* diff = context_.find_delta_diff(append.shard, append.entries[index]);
    if (diff == nullptr) continue;
    ReceivedDiff& received = logs_[append.shard].diffs[diff->block];
    if (received.log_index < log_index) received = {log_index, *diff};
  }
}

void EntryReceiver::drop_finished_diffs() {
  for (auto& [shard, log] : logs_) {
    if (log.interval_ends.empty()) continue;
    const auto end =
        log.interval_ends.upper_bound(context_.protocol.get_replica(shard).get_log_index());
    if (end == log.interval_ends.begin()) continue;
    const uint64_t last_index = *std::prev(end);
    std::erase_if(log.diffs,
                  [&](const auto& entry) { return entry.second.log_index < last_index; });
    log.interval_ends.erase(log.interval_ends.begin(), end);
  }
  std::erase_if(logs_, [](const auto& entry) {
    return entry.second.diffs.empty() && entry.second.interval_ends.empty();
  });
}

void EntryReceiver::add_batch(NodeId source, PredictedEntries entries) {
  if (!context_.configuration || entries.epoch != context_.configuration->epoch) return;
  waiting_batches_.push_back(std::make_shared<Batch>(Batch{source, std::move(entries)}));
}

void EntryReceiver::start_ready_batches() {
  drop_finished_diffs();
  for (auto batch = waiting_batches_.begin(); batch != waiting_batches_.end();) {
    std::optional<std::vector<WindowDiff>> input_diffs = collect_input_diffs((*batch)->entries);
    if (input_diffs) decode_entries(*batch, std::move(*input_diffs));
    batch = input_diffs ? waiting_batches_.erase(batch) : std::next(batch);
  }
}

std::optional<std::vector<WindowDiff>> EntryReceiver::collect_input_diffs(
    const PredictedEntries& entries) const {
  if (context_.protocol.get_replica(entries.shard).get_log_index() < entries.base_log_index) {
    return std::nullopt;
  }
  std::vector<WindowDiff> diffs;
  const auto log = logs_.find(entries.shard);
  for (const InputBlock& input : entries.inputs) {
    if (input.log_index == 0) continue;
    if (log == logs_.end()) return std::nullopt;
    const auto received = log->second.diffs.find(input.committed_pages.block);
    if (received == log->second.diffs.end() || received->second.log_index < input.log_index) {
      return std::nullopt;
    }
    // If a later diff has replaced the input, the primary resends what depends on it.
    diffs.push_back({input.location, received->second.diff});
  }
  return diffs;
}

void EntryReceiver::decode_entries(const std::shared_ptr<Batch>& batch,
                                   std::vector<WindowDiff> input_diffs) {
  const PredictedEntries& entries = batch->entries;
  if (!context_.has_memory_for(entries.envelopes.size() + input_diffs.size())) {
    return deliver_entries(*batch, {});
  }
  context_.run_in_background(
      [batch, input_diffs = std::move(input_diffs),
       window =
           context_.build_window(entries.shard, entries.first_offset, entries.inputs)]() mutable {
        for (const WindowDiff& diff : input_diffs) {
          if (window.contains_block(diff.location)) window.apply_diff(diff);
        }
        return decode_batch(window, batch->entries.batch);
      },
      [this, batch](const std::map<uint32_t, Bytes>& diffs, double /*seconds*/) {
        deliver_entries(*batch, diffs);
      });
}

void EntryReceiver::deliver_entries(Batch& batch, const std::map<uint32_t, Bytes>& diffs) {
  if (batch.entries.epoch != context_.configuration->epoch) return;
  BatchResult result{batch.entries.epoch, batch.entries.batch_index};
  for (uint32_t index = 0; index < batch.entries.envelopes.size(); ++index) {
    Envelope& envelope = batch.entries.envelopes[index];
    BlockDiff* diff = find_staged_diff(envelope);
    if (diff == nullptr || !diffs.contains(index)) {
      result.missing_indices.push_back(index);
      continue;
    }
    diff->bytes = diffs.at(index);
    deliver_envelope(batch.source, std::move(envelope));
  }
  context_.host.send_stencil_message(batch.source, std::move(result), false);
}

void EntryReceiver::discard_entries() {
  logs_.clear();
  waiting_batches_.clear();
}

}  // namespace tidemark
