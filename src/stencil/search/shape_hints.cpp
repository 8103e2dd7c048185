#include "stencil/search/shape_hints.h"

#include <algorithm>
#include <cmath>

#include "diff/unaligned.h"

namespace tidemark {
namespace {

constexpr int kMaxExponentDistance = 4;
constexpr size_t kFieldSampleCount = 2000;
// The bits per word by which a cell size has to beat all smaller ones.
constexpr double kMinFieldGain = 0.5;
constexpr int64_t kMinLag = 128;
constexpr int64_t kMaxLag = 65536;
static_assert((kMaxLag + int64_t{4} * kMaxFieldCount) * sizeof(double) <=
              kMaxTermBlockCount * kBlockSize);
// In groups of 64 words.
constexpr int64_t kMaxComparedGroupCount = 512;

int get_float_exponent(uint64_t bits) { return static_cast<int>(bits >> 23 & 0xff); }

}  // namespace

double measure_distance(const Column& first, int sign, const Column& second) {
  double sum = 0;
  for (size_t row = 0; row < first.size(); ++row) {
    sum += std::ilogb(std::abs(first[row] + sign * second[row]) + 1e-17);
  }
  return sum / static_cast<double>(first.size());
}

bool has_single_precision_words(const ArrayWindow& window, uint8_t array) {
  int64_t vote_count = 0;
  for (const int64_t page_index : window.list_changed_pages(array)) {
    for (size_t offset = 0; offset < kPageSize; offset += kPageSize / 8) {
      const auto word =
          load_unaligned<uint64_t>(window.get_page({array, true}, page_index) + offset);
      if (word == load_unaligned<uint64_t>(window.get_page({array}, page_index) + offset)) continue;
      const int distance = std::abs(get_float_exponent(word) - get_float_exponent(word >> 32));
      vote_count += distance <= kMaxExponentDistance ? 1 : -1;
    }
  }
  return vote_count > 0;
}

uint8_t find_field_count(const GridReader& grid, uint8_t array) {
  const std::vector<int64_t> samples = grid.sample_changed_words(
      array, 0, grid.get_window().list_changed_pages(array), kFieldSampleCount);
  const Column values = grid.read_values({{array, true}}, samples);
  std::pair<double, uint8_t> best{HUGE_VAL, 1};
  for (uint8_t count = 1; count <= kMaxFieldCount && !samples.empty(); ++count) {
    const double distance =
        measure_distance(values, -1, grid.read_values({{array, true}, -count}, samples));
    if (distance + kMinFieldGain < best.first) best = {distance, count};
  }
  return best.second;
}

// Maximizes the autocorrelation of the signs of the change's second difference.
uint32_t find_correlated_lag(const GridReader& grid, uint8_t array) {
  const auto [first_page, last_page] =
      std::ranges::minmax(grid.get_window().list_changed_pages(array));
  const int64_t first_word = first_page * grid.get_shape().get_page_word_count();
  const int64_t word_count = (last_page + 1 - first_page) * grid.get_shape().get_page_word_count();
  const int64_t step = grid.get_shape().field_count;
  const int64_t max_lag = std::min(kMaxLag, word_count / 4);
  const int64_t group_count = std::min(kMaxComparedGroupCount, word_count / 128);
  // The blocks at the start of a window are the most likely to be missing.
  const int64_t start = first_word + word_count / 4;
  const auto get_change = [&](int64_t index) {
    return grid.read_value({array, true}, start + index) - grid.read_value({array}, start + index);
  };
  std::vector<uint64_t> signs(group_count + max_lag / 64 + 2);
  std::vector<uint64_t> masks(signs.size());
  for (int64_t index = 0; index < 64 * std::ssize(signs); ++index) {
    const double roughness =
        get_change(index) - 2 * get_change(index - step) + get_change(index - 2 * step);
    signs[index / 64] |= uint64_t{roughness > 0} << index % 64;
    masks[index / 64] |= uint64_t{roughness != 0} << index % 64;
  }
  std::pair<int64_t, int64_t> best{};
  for (int64_t lag = kMinLag / step * step; lag < max_lag; lag += step) {
    const int64_t correlation = correlate_signs(signs, masks, group_count, lag);
    if (std::abs(correlation) > best.first) best = {std::abs(correlation), lag};
  }
  return static_cast<uint32_t>(best.second);
}

}  // namespace tidemark
