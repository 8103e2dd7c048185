#include "protocol/types/reductions.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/serialization.h"
#include "support/property_check.h"

namespace tidemark::test {
namespace {

using enum ReductionOperation;
using Limits = std::numeric_limits<double>;

uint64_t to_bits(double value) { return std::bit_cast<uint64_t>(value); }

double reduce_values(ReductionOperation operation, const std::vector<double>& values) {
  Reductions reductions;
  for (const double value : values) reductions.add_value({0, operation}, value);
  return reductions.compute_results().at({0, operation}).get_real();
}

double generate_finite_value(std::mt19937_64& random) {
  const auto value = std::bit_cast<double>(random());
  return std::isfinite(value) ? value : 0;
}

TEST(Reductions, EncodingDoesNotDependOnTheOrder) {
  check_seeded_property([](std::mt19937_64& random) {
    std::vector<double> values(20);
    for (double& value : values) value = std::uniform_real_distribution(-1e6, 1e6)(random);
    const auto encode_sum = [&] {
      Reductions reductions;
      for (const double value : values) reductions.add_value({0, sum}, value);
      const Bytes bytes = encode_value(reductions);
      return std::vector(bytes.data(), bytes.data() + bytes.size());
    };
    const std::vector<std::byte> expected = encode_sum();
    std::ranges::shuffle(values, random);
    EXPECT_EQ(encode_sum(), expected);
  });
}

TEST(Reductions, SumEqualsRoundedIntegerSumAtEveryExponent) {
  check_seeded_property([](std::mt19937_64& random) {
    for (int exponent = -1074; exponent < 900; exponent += static_cast<int>(random() % 100)) {
      std::vector<double> values;
      __int128_t exact_sum = 0;
      for (uint64_t count = 1 + random() % 20; count != 0; --count) {
        const int64_t significand = static_cast<int64_t>(random()) >> (11 + random() % 53);
        const int shift = static_cast<int>(random() % 68);
        exact_sum += significand * (__int128_t{1} << shift);
        values.push_back(std::ldexp(static_cast<double>(significand), exponent + shift));
        const double cancelled_value = generate_finite_value(random);
        values.insert(values.end(), {cancelled_value, -cancelled_value});
      }
      std::shuffle(values.begin(), values.end(), random);
      RC_ASSERT(reduce_values(sum, values) == std::ldexp(static_cast<double>(exact_sum), exponent));
    }
  });
}

TEST(Reductions, ResultsDoNotDependOnOrderOrGrouping) {
  check_seeded_property([](std::mt19937_64& random) {
    std::vector<double> values(1 + random() % 50);
    for (double& value : values) value = generate_finite_value(random);
    for (const ReductionOperation operation : {minimum, maximum, sum}) {
      const double expected = reduce_values(operation, values);
      std::shuffle(values.begin(), values.end(), random);
      std::vector<Reductions> tree(8);
      for (const double value : values)
        tree[random() % tree.size()].add_value({0, operation}, value);
      for (size_t node = tree.size() - 1; node != 0; --node) {
        tree[random() % node].merge_values(tree[node]);
      }
      RC_ASSERT(to_bits(tree[0].compute_results().at({0, operation}).get_real()) ==
                to_bits(expected));
    }
    RC_ASSERT(reduce_values(minimum, values) == *std::min_element(values.begin(), values.end()));
    RC_ASSERT(reduce_values(maximum, values) == *std::max_element(values.begin(), values.end()));
  });
}

ReductionValue reduce_words(ReductionKey key, const std::vector<std::vector<uint64_t>>& values) {
  Reductions total;
  for (const std::vector<uint64_t>& words : values) {
    Reductions part;
    part.add_value(key, ReductionValue{words});
    total.merge_values(part);
  }
  return total.compute_results().at(key);
}

TEST(Reductions, EncodingOfEveryKindDoesNotDependOnOrderOrGrouping) {
  check_seeded_property([](std::mt19937_64& random) {
    const std::vector<uint64_t> choices{
        0, 1, to_bits(-0.0), to_bits(1.5), ~uint64_t{0}, to_bits(Limits::infinity()), random()};
    std::vector<std::pair<ReductionKey, ReductionValue>> values(30);
    for (auto& [key, value] : values) {
      key.kind = static_cast<ReductionKind>(random() % 4);
      const bool is_elementwise = key.kind <= ReductionKind::integer;
      key.operation = static_cast<ReductionOperation>(random() % (is_elementwise ? 3 : 2));
      std::vector<uint64_t> words(is_elementwise ? 1 + random() % 4 : 2);
      for (uint64_t& word : words) word = choices[random() % choices.size()];
      value.words = words;
    }
    const auto encode_total = [&] {
      std::ranges::shuffle(values, random);
      std::vector<Reductions> tree(4);
      for (const auto& [key, value] : values) tree[random() % tree.size()].add_value(key, value);
      for (size_t node = tree.size() - 1; node != 0; --node)
        tree[random() % node].merge_values(tree[node]);
      const Bytes bytes = encode_value(tree[0]);
      return std::vector(bytes.data(), bytes.data() + bytes.size());
    };
    const std::vector<std::byte> expected = encode_total();
    RC_ASSERT(encode_total() == expected);
  });
}

TEST(Reductions, IntegerSumIsExactAndUndefinedOnlyIfTheTotalOverflows) {
  const ReductionKey key{0, sum, ReductionKind::integer};
  const auto lowest = static_cast<uint64_t>(INT64_MIN);
  const auto minus_one = static_cast<uint64_t>(-1);
  EXPECT_EQ(reduce_words(key, {{INT64_MAX, 5}, {INT64_MAX}, {lowest}, {1}}),
            (ReductionValue{{INT64_MAX, 5}}));
  EXPECT_EQ(reduce_words(key, {{lowest}, {minus_one}, {1}}), ReductionValue{{lowest}});
  EXPECT_TRUE(reduce_words(key, {{1, INT64_MAX}, {1, 1}}).is_undefined);
  EXPECT_TRUE(reduce_words(key, {{lowest}, {minus_one}}).is_undefined);
}

TEST(Reductions, LocationIsTheLowestOfEqualValuesAndOfNans) {
  const ReductionKey key{0, maximum, ReductionKind::located_real};
  const uint64_t nan = to_bits(Limits::quiet_NaN());
  EXPECT_EQ(reduce_words(key, {{to_bits(2), 7}, {to_bits(1), 1}, {to_bits(2), 4}}),
            (ReductionValue{{to_bits(2), 4}}));
  EXPECT_EQ(reduce_words(key, {{nan, 7}, {to_bits(9), 1}, {nan + 1, 4}}),
            (ReductionValue{{nan, 4}}));
}

TEST(Reductions, BroadcastsMustBeEqual) {
  const ReductionKey key{.kind = ReductionKind::broadcast};
  EXPECT_EQ(reduce_words(key, {{1, 2}, {1, 2}}), (ReductionValue{{1, 2}}));
  EXPECT_TRUE(reduce_words(key, {{1, 2}, {1, 3}, {1, 2}}).is_undefined);
}

TEST(Reductions, ElementsOfAnArrayEqualTheirSeparateSums) {
  check_seeded_property([](std::mt19937_64& random) {
    const std::vector<double> special_values{0, -0.0, 1, -1, Limits::infinity(), Limits::max()};
    std::vector<std::vector<double>> terms(12);
    Reductions total;
    for (int index = 0; index < 6; ++index) {
      std::vector<uint64_t> words(index == 3 ? terms.size() : 1 + random() % terms.size());
      for (size_t element = 0; element < words.size(); ++element) {
        terms[element].push_back(random() % 2 == 0
                                     ? generate_finite_value(random)
                                     : special_values[random() % special_values.size()]);
        words[element] = to_bits(terms[element].back());
      }
      total.add_value({0, sum}, ReductionValue{words});
      total = decode_value<Reductions>(encode_value(total)).value();
    }
    const ReductionValue result = total.compute_results().at({0, sum});
    for (size_t element = 0; element < terms.size(); ++element)
      RC_ASSERT(result.words.at(element) == to_bits(reduce_values(sum, terms[element])));
  });
}

TEST(Reductions, SumsOfSimilarTermsTakeAtMostThreeWords) {
  constexpr size_t kElementCount = 1000;
  Reductions total;
  for (size_t rank = 0; rank < 100; ++rank) {
    std::vector<uint64_t> words(kElementCount);
    for (size_t index = 0; index < words.size(); ++index)
      words[index] = to_bits(0.1 * static_cast<double>(rank + index));
    total.add_value({0, sum}, ReductionValue{words});
    EXPECT_LE(total.count_bytes(), (rank == 0 ? 1 : 3) * kElementCount * sizeof(uint64_t));
  }
}

TEST(Reductions, DiscardedArraysStayUndefinedAndScalarsRemain) {
  Reductions part;
  part.add_value({0, sum}, ReductionValue{{to_bits(1), to_bits(2), to_bits(3)}});
  part.add_value({1, sum}, 5);
  Reductions total = part;
  total.discard_arrays();
  part.merge_values(total);
  total.merge_values(part);
  const ReductionResults results = total.compute_results();
  EXPECT_EQ(results.at({0, sum}), (ReductionValue{.is_undefined = true, .exceeds_memory = true}));
  EXPECT_EQ(results.at({1, sum}).get_real(), 15);
}

TEST(Reductions, SumRoundsOnceToNearestEven) {
  EXPECT_EQ(reduce_values(sum, {0x1p53, 1}), 0x1p53);
  EXPECT_EQ(reduce_values(sum, {0x1p53, 3}), 0x1p53 + 4);
  EXPECT_EQ(reduce_values(sum, {0x1p53, 1, Limits::denorm_min()}), 0x1p53 + 2);
  EXPECT_EQ(reduce_values(sum, {-0x1p53, -3, Limits::denorm_min()}), -0x1p53 - 2);
}

TEST(Reductions, SumKeepsSubnormalsAndOverflowsOnlyAtTheEnd) {
  EXPECT_EQ(reduce_values(sum, {Limits::max(), Limits::denorm_min(), Limits::lowest()}),
            Limits::denorm_min());
  EXPECT_EQ(reduce_values(sum, {Limits::min(), -Limits::denorm_min()}),
            std::nextafter(Limits::min(), 0));
  EXPECT_EQ(reduce_values(sum, {Limits::max(), Limits::max(), Limits::lowest()}), Limits::max());
  EXPECT_EQ(reduce_values(sum, {Limits::lowest(), Limits::lowest()}), -Limits::infinity());
}

TEST(Reductions, InfinitiesAndNanPropagate) {
  EXPECT_EQ(reduce_values(sum, {1, Limits::infinity(), Limits::lowest()}), Limits::infinity());
  EXPECT_TRUE(std::isnan(reduce_values(sum, {Limits::infinity(), -Limits::infinity()})));
  for (const ReductionOperation operation : {minimum, maximum, sum}) {
    EXPECT_EQ(to_bits(reduce_values(operation, {1, -Limits::quiet_NaN(), -Limits::infinity()})),
              to_bits(Limits::quiet_NaN()));
  }
}

TEST(Reductions, NegativeZeroIsLessThanPositiveZero) {
  for (const std::vector<double>& zeros : {std::vector{0.0, -0.0}, {-0.0, 0.0}}) {
    EXPECT_EQ(to_bits(reduce_values(minimum, zeros)), to_bits(-0.0));
    EXPECT_EQ(to_bits(reduce_values(maximum, zeros)), to_bits(0.0));
  }
}

}  // namespace
}  // namespace tidemark::test
