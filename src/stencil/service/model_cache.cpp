#include "stencil/service/model_cache.h"

#include <cmath>

namespace tidemark {
namespace {

constexpr size_t kMaxModelCount = 32;
// The link time that a batch saves has to exceed this multiple of its encoding time per core, which
// includes the decoder's. It then gains even if the transfer keeps every core busy.
constexpr double kMinGainFactor = 1.8;
// Each refusal lowers a model's cost, so that it gets another trial after a slow period.
constexpr double kRefusalDecayFactor = 0.999;
// These batches fault in the threads' memory, and do not count.
constexpr unsigned kWarmupBatchCount = 16;
// Until a model's first batch.
constexpr double kEncodingSecondsPerPage = 4e-6;
// Hardly any model repays its time above this rate for each core.
constexpr double kMaxBytesPerCoreSecond = 100e6;
// The clock's rate with StencilPolicy::always.
constexpr double kForcedBytesPerSecond = 10e6;
constexpr double kBatchDecayFactor = 0.99;
// After search n, none starts for n / kPauseDivisor times its duration.
// A search whose model is refused counts several times.
constexpr unsigned kMaxSearchCount = 64;
constexpr unsigned kRefusedSearchWeight = 32;
constexpr double kPauseDivisor = 2;
// A model is kept for a multiple of its search's duration, which doubles with each search of its
// key. The first steps of a simulation change its data most.
constexpr double kMinLifetimeFactor = 8;
constexpr double kMaxLifetimeFactor = 256;

double count_saved_bytes(ArrayWindow& window, const StencilModel& model,
                         std::vector<WindowDiff> diffs) {
  std::erase_if(diffs, [&](const WindowDiff& diff) {
    return std::ranges::count(model.predictors, diff.location.array, &ArrayPredictor::array) == 0;
  });
  double saved_bytes =
      -static_cast<double>(encode_batch(window, model, diffs).count_record_bytes());
  for (const WindowDiff& diff : diffs) saved_bytes += static_cast<double>(diff.diff.bytes.size());
  return saved_bytes;
}

}  // namespace

bool ModelCache::is_link_slow() const {
  if (context_.options.policy != StencilPolicy::if_faster) return context_.is_forced();
  const double rate = context_.host.get_link_state().bytes_per_second;
  return rate > 0 && rate < kMaxBytesPerCoreSecond * context_.options.count_usable_cores();
}

void ModelCache::record_diff(size_t size) {
  clock_seconds_ += static_cast<double>(size) /
                    (context_.is_forced() ? kForcedBytesPerSecond
                                          : context_.host.get_link_state().bytes_per_second);
}

bool ModelCache::is_profitable(const RatedModel& model) const {
  if (context_.is_forced()) return true;
  const double saved_seconds = model.saved_bytes / context_.host.get_link_state().bytes_per_second;
  return saved_seconds * context_.options.count_usable_cores() >
         kMinGainFactor * model.encoding_seconds;
}

// Prefers the same predecessor, then the most regions, because more may still change.
ModelCache::Entry* ModelCache::find_entry(const ModelKey& key) {
  Entry* best = nullptr;
  std::tuple<bool, size_t, double> best_score;
  for (auto& [other, entry] : entries_) {
    if (other.region_size != key.region_size ||
        !std::ranges::includes(other.changed_regions, key.changed_regions)) {
      continue;
    }
    const std::tuple score(other.previous_regions == key.previous_regions,
                           other.changed_regions.size(), entry.expiry_seconds);
    if (best == nullptr || score > best_score)
      std::tie(best, best_score) = std::pair(&entry, score);
  }
  return best;
}

std::shared_ptr<const RegionModel> ModelCache::find_model(const ModelKey& key) {
  Entry* entry = find_entry(key);
  if (entry == nullptr) return nullptr;
  if (is_profitable(*entry)) return entry->model;
  entry->encoding_seconds *= kRefusalDecayFactor;
  return nullptr;
}

void ModelCache::record_batch(const RegionModel& model, double saved_bytes, double seconds) {
  if (++batch_count_ <= kWarmupBatchCount) return;
  for (auto& [key, entry] : entries_) {
    if (entry.model.get() != &model) continue;
    entry.saved_bytes = kBatchDecayFactor * entry.saved_bytes + saved_bytes;
    entry.encoding_seconds = kBatchDecayFactor * entry.encoding_seconds + seconds;
  }
}

// Among too many regions, prefers the changed ones, and then those of the previous interval.
std::vector<BlockId> ModelCache::select_regions(const ModelKey& key) const {
  std::vector<BlockId> regions;
  for (const Region& region : context_.protocol.get_home_map().get_regions()) {
    if (region.size == key.region_size) regions.push_back(region.first_block);
  }
  std::ranges::sort(regions, {}, [&](BlockId region) {
    return std::tuple(!key.changed_regions.contains(region), !key.previous_regions.contains(region),
                      region);
  });
  regions.resize(std::min<size_t>(regions.size(), kMaxWindowArrayCount));
  std::ranges::sort(regions);
  return regions;
}

void ModelCache::search_if_due(const ModelKey& key, ShardId shard, const IntervalDiffs& diffs) {
  const auto known = entries_.find(key);
  if (clock_seconds_ < next_search_seconds_ ||
      (known != entries_.end() && clock_seconds_ < known->second.expiry_seconds)) {
    return;
  }
  std::vector<BlockId> regions = select_regions(key);
  WindowPlan sample = diffs.select_sample(regions);
  if (sample.diffs.size() < context_.options.min_search_diff_count ||
      (sample.inputs.size() + sample.diffs.size()) * kBlockSize >
          context_.host.get_spare_memory_bytes()) {
    return;
  }
  ArrayWindow window = context_.build_window(shard, sample.first_offset, sample.inputs);
  // The commit changes the committed pages before the search ends.
  window.copy_committed_pages();
  const Entry* similar = find_entry({key.region_size});
  const Entry* previous = find_entry(key);
  next_search_seconds_ = HUGE_VAL;
  context_.run_in_background(
      [window = std::move(window), diffs = std::move(sample.diffs), regions = std::move(regions),
       known_stride = similar != nullptr ? similar->model->model.shape.stride : 0,
       previous_model = previous != nullptr ? previous->model : nullptr,
       search_model = context_.options.search_model,
       stop_token = stop_source_.get_token()]() mutable {
        double seconds = 0;
        for (const WindowDiff& diff : diffs) {
          window.apply_diff(diff);
          seconds += count_pages(diff.diff.pages) * kEncodingSecondsPerPage;
        }
        const auto model = std::make_shared<const RegionModel>(
            regions, search_model(window, known_stride, stop_token));
        RatedModel found{model, count_saved_bytes(window, model->model, diffs), seconds};
        // The search is a heuristic, so the previous model can remain the better one.
        if (!previous_model || previous_model->regions != regions) return found;
        const double saved_bytes = count_saved_bytes(window, previous_model->model, diffs);
        return saved_bytes > found.saved_bytes ? RatedModel{previous_model, saved_bytes, seconds}
                                               : found;
      },
      [this, key](RatedModel model, double seconds) {
        store_model(key, std::move(model), seconds);
      });
}

void ModelCache::store_model(const ModelKey& key, RatedModel model, double search_seconds) {
  search_count_ =
      std::min(search_count_ + (is_profitable(model) ? 1 : kRefusedSearchWeight), kMaxSearchCount);
  next_search_seconds_ = clock_seconds_ + search_seconds * search_count_ / kPauseDivisor;
  if (entries_.size() == kMaxModelCount && !entries_.contains(key)) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.expiry_seconds; }));
  }
  Entry& entry = entries_[key];
  const double factor =
      std::clamp(2 * entry.lifetime_factor, kMinLifetimeFactor, kMaxLifetimeFactor);
  entry = {std::move(model), clock_seconds_ + search_seconds * factor, factor};
}

}  // namespace tidemark
