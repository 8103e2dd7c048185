#include "stencil/codec/batch_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cfenv>
#include <cmath>
#include <random>

#include "diff/instruction_set.h"
#include "stencil/search/model_search.h"

namespace tidemark {
namespace {

constexpr size_t kArrayBlockCount = 8;
constexpr size_t kArraySize = kArrayBlockCount * kBlockSize;
constexpr size_t kStride = 1021;

using ArrayBytes = std::vector<std::byte>;

template <class Real>
ArrayBytes to_bytes(const std::vector<Real>& values) {
  const auto bytes = std::as_bytes(std::span(values));
  return {bytes.begin(), bytes.end()};
}

// The arrays of a program before and after one interval.
struct Interval {
  ArrayWindow build_window() const {
    ArrayWindow window(0);
    for (ArrayBlock location; location.array < static_cast<uint8_t>(committed.size());
         ++location.array) {
      for (location.offset = 0; location.offset < kArrayBlockCount; ++location.offset) {
        window.add_committed_pages(location, kAllPages,
                                   &committed[location.array][location.offset * kBlockSize]);
      }
    }
    return window;
  }

  void add_diffs(uint8_t array, const ArrayBytes& contents,
                 DeltaEffort effort = DeltaEffort::smallest) {
    ArrayBytes buffer(kMaxBlockDiffSize);
    for (uint32_t position = 0; position < kArrayBlockCount; ++position) {
      BlockDiffWriter writer(buffer);
      for_each_page(kAllPages, [&](unsigned index) {
        const size_t offset = position * kBlockSize + index * kPageSize;
        writer.add_delta(index, &contents[offset], &committed[array][offset], effort);
      });
      const size_t size = writer.finish();
      diffs.push_back(
          {{array, position}, {{}, writer.get_pages(), Bytes::copy_from({buffer.data(), size})}});
    }
  }

  PredictedBatch encode_diffs() const {
    ArrayWindow sample = build_window();
    for (const WindowDiff& diff : diffs) sample.apply_diff(diff);
    const StencilModel model = search_model(sample, 0);
    std::vector<WindowDiff> ordered_diffs;
    for (const ArrayPredictor& predictor : model.predictors) {
      std::ranges::copy_if(diffs, std::back_inserter(ordered_diffs), [&](const WindowDiff& diff) {
        return diff.location.array == predictor.array;
      });
    }
    ArrayWindow window = build_window();
    return encode_batch(window, model, ordered_diffs);
  }

  // Checks that each decoded diff equals its original.
  size_t count_decoded_diffs(const PredictedBatch& batch) const {
    ArrayWindow window = build_window();
    const std::map<uint32_t, Bytes> decoded = decode_batch(window, batch);
    for (const auto& [index, bytes] : decoded) {
      const auto original =
          std::ranges::find(diffs, batch.blocks.at(index).location, &WindowDiff::location);
      EXPECT_TRUE(std::ranges::equal(bytes.get_view(), original->diff.bytes.get_view()));
    }
    return decoded.size();
  }

  double compute_size_ratio(const PredictedBatch& batch) const {
    size_t original_size = 0;
    for (const WindowDiff& diff : diffs) original_size += diff.diff.bytes.size();
    const double ratio =
        static_cast<double>(batch.count_record_bytes()) / static_cast<double>(original_size);
    testing::Test::RecordProperty("size_ratio", std::to_string(ratio));
    return ratio;
  }

  std::vector<ArrayBytes> committed;
  std::vector<WindowDiff> diffs;
};

// Two species that diffuse, and react as in the Gray-Scott model at `reaction_rate`. The last of
// `step_count` steps from noise overwrites the other buffer. Arrays of structures have both
// species.
template <class Real>
Interval simulate_species(Real reaction_rate, bool has_structures = false,
                          DeltaEffort effort = DeltaEffort::smallest) {
  constexpr size_t kWordCount = kArraySize / sizeof(Real);
  const size_t field_count = has_structures ? 2 : 1;
  const size_t array_count = 2 / field_count;
  std::mt19937_64 generator(1);
  std::vector<std::vector<Real>> arrays(2 * array_count, std::vector<Real>(kWordCount));
  for (auto& array : arrays) {
    for (Real& value : array) value = std::uniform_real_distribution<Real>(0.3F, 0.6F)(generator);
  }
  const auto get_value = [&](size_t buffer, size_t species, size_t cell) -> Real& {
    return has_structures ? arrays[buffer][2 * cell + species] : arrays[2 * buffer + species][cell];
  };
  for (size_t cell = 0; cell < kWordCount / field_count; ++cell) {
    for (const size_t buffer : {0, 1}) get_value(buffer, 1, cell) /= 2;
  }
  Interval interval;
  for (size_t step = 0; step < 3; ++step) {
    interval.committed.clear();
    for (const auto& array : arrays) interval.committed.push_back(to_bytes(array));
    for (size_t cell = kStride; cell + kStride < kWordCount / field_count; ++cell) {
      const Real catalyst = get_value(step % 2, 1, cell);
      const Real reaction = reaction_rate * get_value(step % 2, 0, cell) * catalyst * catalyst;
      for (size_t species = 0; species < 2; ++species) {
        const auto read = [&](size_t index) { return get_value(step % 2, species, index); };
        const Real laplacian = read(cell - 1) + read(cell + 1) + read(cell - kStride) +
                               read(cell + kStride) - 4 * read(cell);
        get_value(1 - step % 2, species, cell) = read(cell) + laplacian / (species == 0 ? 5 : 10) +
                                                 (species == 0 ? -reaction : reaction);
      }
    }
  }
  for (size_t array = array_count; array < arrays.size(); ++array) {
    interval.add_diffs(static_cast<uint8_t>(array), to_bytes(arrays[array]), effort);
  }
  return interval;
}

void expect_round_trip(const Interval& interval, const PredictedBatch& batch, double max_ratio) {
  EXPECT_EQ(interval.count_decoded_diffs(batch), interval.diffs.size());
  EXPECT_LT(interval.compute_size_ratio(batch), max_ratio);
}

TEST(StencilCodec, FindsTheStrideAndTheStencilOfALinearSolver) {
  const Interval interval = simulate_species<double>(0);
  const PredictedBatch batch = interval.encode_diffs();
  EXPECT_EQ(batch.model.shape.stride, kStride);
  EXPECT_FALSE(batch.model.shape.is_single_precision);
  expect_round_trip(interval, batch, 0.2);
}

TEST(StencilCodec, PredictsANonlinearSolver) {
  const Interval interval = simulate_species<double>(0.5);
  expect_round_trip(interval, interval.encode_diffs(), 0.7);
}

TEST(StencilCodec, PredictsANonlinearSolverInSinglePrecision) {
  const Interval interval = simulate_species<float>(0.5F);
  const PredictedBatch batch = interval.encode_diffs();
  EXPECT_EQ(batch.model.shape.stride, kStride);
  EXPECT_TRUE(batch.model.shape.is_single_precision);
  expect_round_trip(interval, batch, 0.7);
}

TEST(StencilCodec, PredictsAnArrayOfStructures) {
  for (const Interval& interval :
       {simulate_species<double>(0.5, true), simulate_species<float>(0.5F, true)}) {
    const PredictedBatch batch = interval.encode_diffs();
    EXPECT_EQ(batch.model.shape.field_count, 2);
    EXPECT_EQ(batch.model.shape.stride, 2 * kStride);
    expect_round_trip(interval, batch, 0.9);
  }
}

TEST(StencilCodec, RestoresRecordsOfTheFastestEffort) {
  const Interval interval = simulate_species<double>(0.5, false, DeltaEffort::fastest);
  expect_round_trip(interval, interval.encode_diffs(), 0.7);
}

// Random bits include NaNs, subnormal numbers and values whose products overflow.
Interval create_random_interval() {
  std::mt19937_64 generator(2);
  const auto generate_array = [&] {
    std::vector<uint64_t> words(kArraySize / sizeof(uint64_t));
    std::ranges::generate(words, std::ref(generator));
    return to_bytes(words);
  };
  Interval interval{{generate_array(), generate_array()}};
  interval.add_diffs(1, generate_array());
  return interval;
}

TEST(StencilCodec, DoesNotEnlargeRandomBits) {
  const Interval interval = create_random_interval();
  expect_round_trip(interval, interval.encode_diffs(), 1.001);
}

// Runs `check` with each instruction set of this processor, in another rounding mode.
template <class Function>
void for_each_instruction_set(Function check) {
  std::fesetround(FE_UPWARD);
  for (int index = 0; index <= static_cast<int>(detect_instruction_set()); ++index) {
    SCOPED_TRACE(kInstructionSetNames.at(index));
    select_instruction_set(static_cast<InstructionSet>(index));
    check();
  }
  std::fesetround(FE_TONEAREST);
}

TEST(StencilCodec, PredictsTheSameBitsWithEveryInstructionSetAndRoundingMode) {
  for (const Interval& interval :
       {create_random_interval(), simulate_species<float>(0.5F), simulate_species<double>(0.5)}) {
    const ArrayWindow window = interval.build_window();
    const auto predict_pages = [&] {
      std::vector<PageBuffer> pages(kPagesPerBlock);
      FieldPredictor predictor{{{0}}, {}, {0.1}};
      for (int index = 0; index < std::ssize(pages); ++index) {
        const GridShape shape{index % 2 == 0, static_cast<uint8_t>(1 + index % 3)};
        predict_field(window, shape, predictor, predictor.coefficients, index, 0,
                      pages[index].data());
        if (index % 6 != 5) continue;
        predictor.features.push_back(
            {{{0}, -index}, {{1}, 70 * index}, static_cast<int8_t>(index % 5 % 3 - 1)});
        predictor.coefficients.push_back(index % 4 == 1 ? 0.3 : -1e-7);
      }
      return pages;
    };
    const std::vector<PageBuffer> expected = predict_pages();
    for_each_instruction_set([&] { EXPECT_TRUE(predict_pages() == expected); });
  }
}

TEST(StencilCodec, EveryInstructionSetDecodesTheBatchesOfEveryOther) {
  for (const Interval& interval :
       {simulate_species<double>(0.5), simulate_species<float>(0.5F, true)}) {
    std::vector<PredictedBatch> batches;
    for_each_instruction_set([&] { batches.push_back(interval.encode_diffs()); });
    for_each_instruction_set([&] {
      for (const PredictedBatch& batch : batches) expect_round_trip(interval, batch, 0.9);
    });
  }
}

TEST(StencilCodec, OmitsTheDiffsThatDependOnADifferentCommittedPage) {
  Interval interval = simulate_species<double>(0);
  const PredictedBatch batch = interval.encode_diffs();
  interval.committed[0][kArraySize - kBlockSize / 2 + 5] ^= std::byte{1};
  const size_t decoded_count = interval.count_decoded_diffs(batch);
  EXPECT_LT(decoded_count, interval.diffs.size());
  EXPECT_GE(decoded_count, interval.diffs.size() - 2);
}

TEST(StencilCodec, ReturnsNoWrongDiffFromAMalformedBatch) {
  const Interval interval = simulate_species<double>(0.5);
  const PredictedBatch original = interval.encode_diffs();
  using Fields = std::vector<FieldPredictor>;
  const std::vector<std::function<void(Fields&, PredictedBlock&)>> defects{
      [](Fields& fields, PredictedBlock&) { fields.clear(); },
      [](Fields& fields, PredictedBlock&) { fields[0].coefficients.clear(); },
      [](Fields& fields, PredictedBlock&) { fields[0].base.input.array = 200; },
      [](Fields& fields, PredictedBlock&) { fields[0].features.at(0).first.offset = INT32_MIN; },
      [](Fields&, PredictedBlock& block) { block.tile_coefficients[0] = {}; },
      [](Fields&, PredictedBlock& block) { block.location.array = 200; },
      [](Fields&, PredictedBlock& block) { block.location.offset = 200; },
      [](Fields&, PredictedBlock& block) { block.records = block.records.get_slice(1, 5000); }};
  for (const auto& add_defect : defects) {
    PredictedBatch batch = original;
    add_defect(batch.model.predictors.back().fields, batch.blocks.back());
    EXPECT_LT(interval.count_decoded_diffs(batch), interval.diffs.size());
  }
}

}  // namespace
}  // namespace tidemark
