#include "stencil/service/interval_diffs.h"

#include "common/check.h"

namespace tidemark {
namespace {

constexpr int64_t kSampleBlockCount = 16;
// A stripe with the longest lags and all of its inputs fits in a window.
static_assert((kMaxWindowArrayCount + 1) * kMaxTermBlockCount + kSampleBlockCount <=
              kWindowBlockCount);

}  // namespace

std::optional<Envelope> IntervalDiffs::add_diff(BlockId region, uint64_t log_index,
                                                const BlockDiff& diff,
                                                std::optional<Envelope> envelope) {
  const int64_t offset = to_index(diff.block) - to_index(region);
  RegionDiffs& diffs = regions_[region];
  if (diffs.blocks.empty()) diffs.first_offset = offset;
  diffs.last_offset = offset;
  std::optional<Envelope> replaced;
  if (diffs.queue.contains(offset)) replaced = take_envelope(diffs, offset);
  diffs.blocks[offset] = {log_index, diff};
  if (envelope) {
    queued_bytes_ += diff.bytes.size();
    diffs.queue.emplace(offset, std::move(*envelope));
  }
  return replaced;
}

Envelope IntervalDiffs::take_envelope(RegionDiffs& region, int64_t offset) {
  queued_bytes_ -= region.blocks.at(offset).diff.bytes.size();
  return std::move(region.queue.extract(offset).mapped());
}

// The first predictors have the fewest inputs.
Envelope IntervalDiffs::take_entry(const RegionModel* model) {
  std::pair<size_t, RegionDiffs*> best{SIZE_MAX, nullptr};
  for (auto& [region, diffs] : regions_) {
    size_t rank = 0;
    for (size_t index = 0; model != nullptr && index < model->schedules.size(); ++index) {
      if (model->regions[model->schedules[index].array] == region) rank = index + 1;
    }
    if (!diffs.queue.empty() && rank < best.first) best = {rank, &diffs};
  }
  TIDEMARK_CHECK(best.second != nullptr);
  return take_envelope(*best.second, best.second->queue.begin()->first);
}

// A worker stages its diffs in bursts of about a stripe. If the link sends each burst before the
// next one, prediction would only take processor time from the workers.
bool IntervalDiffs::has_passed_stripe(const RegionModel& model, int64_t begin) const {
  return std::ranges::all_of(model.schedules, [&](const ArraySchedule& schedule) {
    const auto entry = regions_.find(model.regions[schedule.array]);
    if (entry == regions_.end()) return false;
    const RegionDiffs& diffs = entry->second;
    const int64_t position = diffs.last_offset + schedule.lag - begin;
    const int64_t block_count = context_.options.stripe_block_count;
    return diffs.last_offset >= diffs.first_offset ? position >= 2 * block_count - 1
                                                   : position <= -block_count;
  });
}

std::optional<int64_t> IntervalDiffs::select_stripe(const RegionModel& model,
                                                    bool is_complete) const {
  std::set<int64_t> positions;
  for (const ArraySchedule& schedule : model.schedules) {
    const auto entry = regions_.find(model.regions[schedule.array]);
    if (entry == regions_.end() || entry->second.queue.empty()) continue;
    const std::map<int64_t, Envelope>& queue = entry->second.queue;
    positions.insert({queue.begin()->first + schedule.lag, queue.rbegin()->first + schedule.lag});
  }
  if (positions.empty()) return std::nullopt;
  // A worker that descends has passed the last stripe.
  for (const int64_t begin :
       {*positions.begin(), *positions.rbegin() + 1 - context_.options.stripe_block_count}) {
    if (is_complete || has_passed_stripe(model, begin)) return begin;
  }
  return std::nullopt;
}

std::optional<WindowPlan> IntervalDiffs::take_stripe(const RegionModel& model, bool is_complete) {
  const std::optional<int64_t> begin = select_stripe(model, is_complete);
  if (!begin) return std::nullopt;
  WindowPlan plan;
  std::map<ArrayBlock, bool> locations;
  // The arrays alternate, so that their common inputs are still in the processor's cache.
  for (int64_t index = 0; index < context_.options.stripe_block_count; ++index) {
    for (const ArraySchedule& schedule : model.schedules) {
      const auto entry = regions_.find(model.regions[schedule.array]);
      const int64_t offset = *begin - schedule.lag + index;
      if (entry == regions_.end() || !entry->second.queue.contains(offset)) continue;
      plan.diffs.push_back(
          {{schedule.array, static_cast<uint32_t>(offset)}, entry->second.blocks.at(offset).diff});
      for (const auto& [input, distances] : schedule.inputs) {
        for (int64_t other = std::max<int64_t>(offset + distances.min, 0);
             other <= offset + distances.max; ++other) {
          locations[{input.array, static_cast<uint32_t>(other)}] |= input.is_new;
        }
      }
    }
  }
  add_inputs(model.regions, locations, plan);
  for (const WindowDiff& diff : plan.diffs) {
    plan.envelopes.push_back(
        take_envelope(regions_.at(model.regions[diff.location.array]), diff.location.offset));
  }
  return plan;
}

WindowPlan IntervalDiffs::select_sample(const std::vector<BlockId>& regions) const {
  std::map<int64_t, size_t> sizes_by_begin;
  for (const auto& [region, diffs] : regions_) {
    for (const auto& [offset, block] : diffs.blocks) {
      for (int64_t begin = std::max<int64_t>(offset + 1 - kSampleBlockCount, 0); begin <= offset;
           ++begin) {
        sizes_by_begin[begin] += block.diff.bytes.size();
      }
    }
  }
  const int64_t begin = std::ranges::max_element(sizes_by_begin, {}, [](const auto& entry) {
                          return entry.second;
                        })->first;
  WindowPlan plan;
  std::map<ArrayBlock, bool> locations;
  for (uint8_t array = 0; array < static_cast<uint8_t>(regions.size()); ++array) {
    const auto entry = regions_.find(regions[array]);
    for (int64_t offset = begin; offset < begin + kSampleBlockCount; ++offset) {
      const ArrayBlock location{array, static_cast<uint32_t>(offset)};
      locations[location] = false;
      if (entry == regions_.end() || !entry->second.blocks.contains(offset)) continue;
      plan.diffs.push_back({location, entry->second.blocks.at(offset).diff});
    }
  }
  add_inputs(regions, locations, plan);
  return plan;
}

// Only twins and pinned pages are inputs, because other ranks write the rest at any time.
void IntervalDiffs::add_inputs(const std::vector<BlockId>& regions,
                               const std::map<ArrayBlock, bool>& locations,
                               WindowPlan& plan) const {
  plan.first_offset = UINT32_MAX;
  for (const auto& [location, is_new] : locations) {
    if (uint64_t{location.offset} * kBlockSize >= region_size_) continue;
    const BlockId block{to_index(regions[location.array]) + location.offset};
    InputBlock input{location, {block, context_.store.get_pinned_pages(block)}};
    const auto entry = regions_.find(regions[location.array]);
    if (entry != regions_.end() && entry->second.blocks.contains(location.offset)) {
      const StagedBlock& staged = entry->second.blocks.at(location.offset);
      input.committed_pages.pages |= staged.diff.pages;
      if (is_new && !entry->second.queue.contains(location.offset)) {
        input.log_index = staged.log_index;
        plan.input_diffs.push_back({location, staged.diff});
      }
    }
    input.committed_pages.pages &= context_.protocol.get_replica(shard_).get_stored_pages(block);
    plan.first_offset = std::min(plan.first_offset, location.offset);
    if (input.committed_pages.pages != 0 || input.log_index != 0) plan.inputs.push_back(input);
  }
}

}  // namespace tidemark
