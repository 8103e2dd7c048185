#include "stencil/service/region_model.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

constexpr int32_t kBlockWordCount = kBlockSize / sizeof(double);

ArrayPredictor create_predictor(uint8_t array, StencilTerm term) {
  return {array, {{{{array}}, {{term, term, 0}}, {0, 1}}}};
}

TEST(RegionModel, DelaysAnArrayUntilTheNewValuesThatItReadsAreSent) {
  const RegionModel model(
      {BlockId{10}, BlockId{20}, BlockId{30}, BlockId{40}, BlockId{50}},
      {{},
       {create_predictor(3, {{0}, kBlockWordCount}), create_predictor(2, {{3, true}, 1}),
        create_predictor(1, {{2, true}, kBlockWordCount + 1}),
        create_predictor(4, {{1, true}, -kBlockWordCount})}});
  std::vector<int64_t> lags;
  lags.reserve(model.schedules.size());
  for (const ArraySchedule& schedule : model.schedules) lags.push_back(schedule.lag);
  EXPECT_EQ(lags, (std::vector<int64_t>{0, 1, 3, 3}));
  const BlockDistances distances = model.schedules.back().inputs.at({1, true});
  EXPECT_EQ(distances.min, -1);
  EXPECT_EQ(distances.max, 0);
  EXPECT_FALSE(model.predicts_region(BlockId{10}));
  EXPECT_TRUE(model.predicts_region(BlockId{20}));
}

}  // namespace
}  // namespace tidemark
