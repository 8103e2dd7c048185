// Chooses the word size and the predictor of a page from the widths of a few sampled lines.
#if defined(TIDEMARK_DIFF_PREDICTOR_SEARCH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef TIDEMARK_DIFF_PREDICTOR_SEARCH_INL_H
#undef TIDEMARK_DIFF_PREDICTOR_SEARCH_INL_H
#else
#define TIDEMARK_DIFF_PREDICTOR_SEARCH_INL_H
#endif

#include "diff/bit_packing-inl.h"
#include "diff/block_diff.h"
#include "diff/changed_words-inl.h"
#include "diff/predictors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace tidemark::HWY_NAMESPACE {

struct SearchLimits {
  unsigned sample_count;
  unsigned max_order;
  unsigned max_stride;
  // Whether to try the predictors other than Predictor::twin_difference.
  bool uses_values;
};

template <DeltaEffort kEffort>
inline constexpr SearchLimits kSearchLimits =
    kEffort == DeltaEffort::fastest ? SearchLimits{4, 4, 8, false}
                                    : SearchLimits{8, kMaxOrder, kMaxStride, true};

// The least width, in one line, of page - twin, of its differences at a distance of 8 bytes, and of
// those of the page alone.
template <class Word, DeltaEffort kEffort>
HWY_INLINE unsigned measure_line_change(const std::byte* page, const std::byte* twin) {
  WidthAccumulator<Word> changes;
  WidthAccumulator<Word> change_steps;
  WidthAccumulator<Word> value_steps;
  HWY_UNROLL(2)
  for (size_t offset = 0; offset < kLineSize; offset += sizeof(Vector<Word>)) {
    const auto value = load_vector<Word>(page + offset);
    const auto next_value = load_vector<Word>(page + offset + 8);
    const auto change = value - load_vector<Word>(twin + offset);
    changes.add_words(change);
    change_steps.add_words(next_value - load_vector<Word>(twin + offset + 8) - change);
    value_steps.add_words(next_value - value);
  }
  const unsigned width = std::min(changes.get_width(), change_steps.get_width());
  return kSearchLimits<kEffort>.uses_values ? std::min(width, value_steps.get_width()) : width;
}

template <DeltaEffort kEffort>
bool prefers_narrow_words(const std::byte* page, const std::byte* twin,
                          const FirstChanges& first_changes) {
  // Both halves of a lone 64-bit word are often a bit or two short of 32 bits by chance.
  constexpr unsigned kMarginBits = 4;
  unsigned narrow_bits = 0;
  unsigned wide_bits = 0;
  for (size_t section = 0; section < kSectionCount; ++section) {
    if (first_changes.offsets[section] == (section + 1) * kSectionSize) continue;
    // measure_line_change reads 8 bytes beyond its line.
    const size_t offset = std::min(first_changes.offsets[section], kPageSize - kLineSize - 8);
    narrow_bits +=
        2 * measure_line_change<uint32_t, kEffort>(page + offset, twin + offset) + kMarginBits;
    wide_bits += measure_line_change<uint64_t, kEffort>(page + offset, twin + offset);
  }
  return narrow_bits < wide_bits;
}

// Turns the changed words of one page into residuals. A cost is a sum of sampled group widths.
template <class Word, DeltaEffort kEffort>
class PredictorSearch {
 public:
  static constexpr SearchLimits kLimits = kSearchLimits<kEffort>;

  explicit PredictorSearch(size_t word_count) : word_count_(word_count) {
    const size_t full_group_count = word_count / kWordsPerLine<Word>;
    for (size_t i = 0; i < samples_.size(); ++i) {
      samples_[i] = (2 * i + 1) * full_group_count / (2 * samples_.size()) * kWordsPerLine<Word>;
    }
  }

  // Replaces `differences` with the residuals, and sets the predictor, order and stride of
  // `header`. Ignores `values` unless kLimits.uses_values.
  void compute_residuals(Word* differences, const Word* values, DeltaHeader& header) {
    unsigned cost = estimate_cost(differences, 0);
    if (word_count_ < kWordsPerLine<Word>) {
      // Leading residuals can be cheaper than a group that is mostly padding.
      const size_t packed_bits = measure_width(differences) * kWordsPerLine<Word>;
      header.order = packed_bits > word_count_ * kWordBits<Word> ? 1 : 0;
      header.stride = std::max<size_t>(word_count_, 1);
      return;
    }
    header.stride = choose_stride(differences);
    if constexpr (!kLimits.uses_values) {
      raise_order(differences, cost, header);
    } else {
      WordBuffer<Word> twins;
      for (size_t i = 0; i < hwy::RoundUpTo(word_count_, kWordsPerLine<Word>); i += kLanes<Word>) {
        store_vector<Word>(load_vector<Word>(values + i) - load_vector<Word>(differences + i),
                           twins.data() + i);
      }
      const unsigned twin_cost = std::min(cost, estimate_cost(differences, header.stride));
      if (estimate_cost(values, header.stride) + kMargin < twin_cost) {
        header.predictor = Predictor::page_difference;
        copy_groups(values, differences);
        cost = estimate_cost(values, 0);
      }
      cost = raise_order(differences, cost, header);
      if (try_twin_slope(values, twins.data(), header.stride, cost)) {
        header.predictor = Predictor::twin_slope;
        header.order = 1;
        copy_groups(twins.data(), differences);
      }
    }
  }

  // Defined after compute_residuals chose Predictor::twin_slope.
  float get_slope_excess() const { return slope_excess_; }

 private:
  // A slower or less likely predictor must save half a bit per word, which exceeds sampling noise.
  static constexpr unsigned kMargin = kLimits.sample_count / 2;

  // The cost of words[i] - words[i - stride], or of words[i] if `stride` is 0.
  HWY_INLINE unsigned estimate_cost(const Word* words, size_t stride) const {
    unsigned cost = 0;
    for (const size_t first : samples_) {
      cost += measure_width(words + first, stride == 0 ? nullptr : words + first - stride);
    }
    return cost;
  }

  HWY_INLINE void copy_groups(const Word* source, Word* target) const {
    for (size_t i = 0; i < word_count_; i += kWordsPerLine<Word>) copy_line(source + i, target + i);
  }

  // Screens all strides on a quarter of the samples, and compares the best with stride 1 on all.
  size_t choose_stride(const Word* words) const {
    size_t stride = 1;
    unsigned best_cost = ~0U;
    for (size_t candidate = 1; candidate <= kLimits.max_stride; ++candidate) {
      unsigned cost = 0;
      for (size_t i = 2; i < samples_.size(); i += 4) {
        cost += measure_width(words + samples_[i], words + samples_[i] - candidate);
      }
      // The margin keeps multiples of the best stride from winning by chance.
      if (cost + kMargin / 2 < best_cost) {
        stride = candidate;
        best_cost = cost;
      }
    }
    return stride != 1 && estimate_cost(words, stride) + kMargin < estimate_cost(words, 1) ? stride
                                                                                           : 1;
  }

  // Takes differences while they reduce `cost`, and returns the last cost.
  unsigned raise_order(Word* words, unsigned cost, DeltaHeader& header) const {
    const unsigned leading_cost =
        header.stride * kWordBits<Word> * kLimits.sample_count / word_count_;
    for (; header.order < uint8_t{kLimits.max_order}; ++header.order) {
      const unsigned next_cost = estimate_cost(words, header.stride);
      if (next_cost + leading_cost >= cost) break;
      difference_words(words, word_count_, header.stride);
      cost = next_cost;
    }
    return cost;
  }

  // Replaces `twins` with the residuals of Predictor::twin_slope if those cost less than `cost`.
  HWY_NOINLINE bool try_twin_slope(const Word* values, Word* twins, size_t stride, unsigned cost) {
    // Small integers are subnormal numbers, on which some processors are 100 times slower.
    if (!std::isnormal(std::bit_cast<Real<Word>>(values[word_count_ / 2]))) return false;
    // A median, because a single front or boundary would dominate one fit of the whole page.
    std::array<float, 3> fits;
    for (size_t i = 0; i < fits.size(); ++i) {
      const size_t first = samples_[(2 * i + 1) * samples_.size() / (2 * fits.size())];
      fits[i] = fit_slope_excess(values + first, twins + first, stride);
    }
    slope_excess_ = std::clamp(fits[0], std::min(fits[1], fits[2]), std::max(fits[1], fits[2]));
    compute_slope_terms(twins, word_count_, stride, slope_excess_);
    return subtract_slope_predictions(values, twins, word_count_, stride) &&
           estimate_cost(twins, 0) + kMargin < cost;
  }

  size_t word_count_;
  // The index of the first word of each sampled group.
  std::array<size_t, kLimits.sample_count> samples_;
  float slope_excess_ = 0;
};

}  // namespace tidemark::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
