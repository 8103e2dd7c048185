#include "stencil/service/region_model.h"

#include <algorithm>

namespace tidemark {

RegionModel::RegionModel(std::vector<BlockId> region_blocks, StencilModel stencil_model)
    : regions(std::move(region_blocks)), model(std::move(stencil_model)) {
  const auto block_word_count = model.shape.get_page_word_count() * kPagesPerBlock;
  for (const ArrayPredictor& predictor : model.predictors) {
    ArraySchedule schedule{predictor.array, 0, {{{predictor.array}, {}}}};
    predictor.for_each_term([&](StencilTerm term) {
      const int64_t distance = (std::abs(term.offset) + block_word_count - 1) / block_word_count;
      BlockDistances& distances = schedule.inputs[term.input];
      if (term.offset < 0) distances.min = std::min(distances.min, -distance);
      if (term.offset > 0) distances.max = std::max(distances.max, distance);
    });
    for (const ArraySchedule& earlier : schedules) {
      const auto input = schedule.inputs.find({earlier.array, true});
      if (input == schedule.inputs.end()) continue;
      schedule.lag = std::max(schedule.lag, earlier.lag + input->second.max);
    }
    schedules.push_back(std::move(schedule));
  }
}

bool RegionModel::predicts_region(BlockId region) const {
  return std::ranges::any_of(
      schedules, [&](const ArraySchedule& schedule) { return regions[schedule.array] == region; });
}

}  // namespace tidemark
