#include "worker/prediction/stride_predictor.h"

#include <cmath>

namespace tidemark {
namespace {

// Each edge is widened by a fraction of a run. A small margin fetches few unused pages but needs
// many faults to find an edge, so the margin grows with consecutive misses.
constexpr double kMinMarginFraction = 1.0 / 64;
constexpr double kMaxMarginFraction = 1.0 / 16;
constexpr double kMarginGrowthFactor = 1.5;
constexpr size_t kMaxSampleCount = 32;
// An access may interleave this many patterns within the rows of one array.
constexpr size_t kMaxPatternsPerRow = 4;

}  // namespace

void StridePattern::add_sample(int64_t row, size_t page, bool is_miss) {
  margin_fraction_ = is_miss ? std::min(kMarginGrowthFactor * margin_fraction_, kMaxMarginFraction)
                             : kMinMarginFraction;
  first_row_ = std::min(first_row_, row);
  last_row_ = std::max(last_row_, row);
  samples_.push_back({static_cast<double>(row), get_position(page)});
  fit_samples();
}

void StridePattern::fit_samples() {
  const auto get_offset = [this](const Sample& sample) {
    return sample.position - sample.row * stride_;
  };
  // The width is a convex function of the stride, so bisection finds its minimum.
  constexpr int kBisectionCount = 32;
  for (int bisection = 1; bisection <= kBisectionCount; ++bisection) {
    const auto [first, last] = std::ranges::minmax(samples_, {}, get_offset);
    if (first.row == last.row) break;
    stride_ = std::max(stride_ + std::ldexp(last.row > first.row ? 1 : -1, -bisection), 1.0);
  }
  std::ranges::sort(samples_, {}, get_offset);
  const double margin =
      (get_offset(samples_.back()) - get_offset(samples_.front()) + 1) * margin_fraction_;
  first_offset_ = get_offset(samples_.front()) - margin;
  last_offset_ = get_offset(samples_.back()) + margin;
  // Only the samples near the edges constrain the fit.
  if (samples_.size() > kMaxSampleCount) samples_.erase(samples_.begin() + kMaxSampleCount / 2);
}

int64_t StridePattern::find_row(size_t page) const {
  return std::llround((get_position(page) - (first_offset_ + last_offset_) / 2) / stride_);
}

std::optional<size_t> StridePattern::find_distance(size_t page) const {
  const int64_t row = find_row(page);
  // Read-ahead reaches up to three times as far as the access has come.
  const int64_t max_row_distance = 4 * (last_row_ - first_row_) + kPagesPerBlock / get_stride();
  const double offset = get_position(page) - static_cast<double>(row) * stride_;
  const double max_offset_distance = 2 + (last_offset_ - first_offset_) / 4;
  const int64_t row_distance = std::max({first_row_ - row, row - last_row_, int64_t{0}});
  if (row_distance > max_row_distance ||
      std::max(first_offset_ - offset, offset - last_offset_) > max_offset_distance) {
    return std::nullopt;
  }
  return row_distance * get_stride();
}

PageMask StridePattern::get_pages(BlockId block) const {
  const double position = get_position(to_page(block));
  PageMask pages = 0;
  for (auto row = static_cast<int64_t>(std::ceil((position - last_offset_) / stride_));; ++row) {
    const double row_index = static_cast<double>(row) * stride_ - position;
    const double begin = std::max(std::ceil(row_index + first_offset_), 0.0);
    if (begin >= kPagesPerBlock) return pages;
    const double end =
        std::clamp<double>(std::floor(row_index + last_offset_) + 1, begin, kPagesPerBlock);
    pages |= get_page_range(static_cast<unsigned>(begin), static_cast<unsigned>(end - begin));
  }
}

std::optional<StridePattern> detect_stride(std::span<const AccessStream> streams, size_t page,
                                           PageRange region) {
  for (const int64_t direction : {1, -1}) {
    const auto get_distance = [&](const AccessStream* stream) {
      return direction * static_cast<int64_t>(page - stream->first_page);
    };
    std::vector<const AccessStream*> candidates;
    for (const AccessStream& stream : streams) {
      if (stream.span.size() != 0 && region.contains_page(stream.first_page) &&
          get_distance(&stream) > 1 && get_distance(&stream) <= 3 * int64_t{kMaxStridePageCount}) {
        candidates.push_back(&stream);
      }
    }
    std::ranges::sort(candidates, {}, get_distance);
    for (size_t index = 0; index < std::min(candidates.size(), kMaxPatternsPerRow); ++index) {
      std::vector<const AccessStream*> rows{candidates[index]};
      const int64_t stride = get_distance(rows.back());
      for (const AccessStream* stream : candidates) {
        if (rows.size() < 3 && stream->last_use < rows.back()->last_use &&
            std::abs(get_distance(stream) - get_distance(rows.back()) - stride) <= 1) {
          rows.push_back(stream);
        }
      }
      if (rows.size() < 3) continue;
      StridePattern pattern(page, static_cast<double>(get_distance(rows.back())) / 3);
      for (int64_t age = 3; age > 0; --age) {
        pattern.add_sample(-direction * age, rows[age - 1]->first_page);
        pattern.add_sample(-direction * age, rows[age - 1]->last_page);
      }
      return pattern;
    }
  }
  return std::nullopt;
}

}  // namespace tidemark
