#include "protocol/types/reductions.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tidemark {
namespace {

using enum ReductionOperation;
using Limits = std::numeric_limits<double>;

double to_real(uint64_t word) { return std::bit_cast<double>(word); }
int64_t to_integer(uint64_t word) { return static_cast<int64_t>(word); }

uint64_t to_word(double value) {
  return std::bit_cast<uint64_t>(std::isnan(value) ? Limits::quiet_NaN() : value);
}

// Whether `first` is a strictly better minimum or maximum than `second`. A NaN is the best.
bool is_more_extreme(ReductionOperation operation, double first, double second) {
  if (std::isnan(first) || std::isnan(second)) return !std::isnan(second);
  if (operation == maximum) std::swap(first, second);
  return first < second || (first == second && std::signbit(first) && !std::signbit(second));
}

uint64_t combine_reals(ReductionOperation operation, double total, double value) {
  if (operation == sum) return to_word(std::isfinite(value) ? total : total + value);
  return to_word(is_more_extreme(operation, value, total) ? value : total);
}

uint64_t combine_integers(ReductionOperation operation, int64_t total, int64_t value) {
  if (operation == sum) return 0;
  return operation == minimum ? std::min(total, value) : std::max(total, value);
}

void combine_elements(ReductionKey key, std::vector<uint64_t>& totals,
                      const std::vector<uint64_t>& words) {
  if (totals.size() < words.size()) totals.resize(words.size(), get_identity(key));
  for (size_t index = 0; index < words.size(); ++index) {
    totals[index] =
        key.kind == ReductionKind::real
            ? combine_reals(key.operation, to_real(totals[index]), to_real(words[index]))
            : combine_integers(key.operation, to_integer(totals[index]), to_integer(words[index]));
  }
}

void combine_locations(ReductionOperation operation, std::vector<uint64_t>& best,
                       const std::vector<uint64_t>& words) {
  const double value = to_real(words.at(0));
  if (best.empty() || is_more_extreme(operation, value, to_real(best[0])) ||
      (to_word(value) == best[0] && to_integer(words.at(1)) < to_integer(best[1]))) {
    best = {to_word(value), words.at(1)};
  }
}

}  // namespace

uint64_t get_identity(ReductionKey key) {
  if (key.operation == sum) return 0;
  if (key.kind == ReductionKind::integer) return key.operation == minimum ? INT64_MAX : INT64_MIN;
  return to_word(key.operation == minimum ? Limits::infinity() : -Limits::infinity());
}

Reductions::Partial& Reductions::combine_value(ReductionKey key, const ReductionValue& value) {
  auto entry = std::ranges::lower_bound(partials_, key, {}, &Partial::key);
  if (entry == partials_.end() || entry->key != key) entry = partials_.insert(entry, {key});
  ReductionValue& total = entry->value;
  const bool is_conflict =
      key.kind == ReductionKind::broadcast && !total.words.empty() && total.words != value.words;
  if (total.is_undefined || value.is_undefined || is_conflict) {
    *entry = {key, {.is_undefined = true}};
  } else if (key.kind == ReductionKind::broadcast) {
    total = value;
  } else if (key.kind == ReductionKind::located_real) {
    combine_locations(key.operation, total.words, value.words);
  } else {
    combine_elements(key, total.words, value.words);
    if (key.operation == sum) entry->sums.resize(total.words.size());
  }
  return *entry;
}

void Reductions::add_value(ReductionKey key, const ReductionValue& value) {
  std::vector<ExactSum>& sums = combine_value(key, value).sums;
  for (size_t index = 0; index < std::min(sums.size(), value.words.size()); ++index) {
    const uint64_t word = value.words[index];
    if (key.kind == ReductionKind::integer) {
      sums[index].add_integer(to_integer(word));
    } else if (std::isfinite(to_real(word))) {
      sums[index].add_real(to_real(word));
    }
  }
}

void Reductions::merge_values(const Reductions& other) {
  if (partials_.empty()) {
    partials_ = other.partials_;
    return;
  }
  for (const Partial& partial : other.partials_) {
    std::vector<ExactSum>& sums = combine_value(partial.key, partial.value).sums;
    for (size_t index = 0; index < std::min(sums.size(), partial.sums.size()); ++index) {
      sums[index].add_sum(partial.sums[index]);
    }
  }
}

ReductionResults Reductions::compute_results() const {
  ReductionResults results;
  for (const auto& [key, value, sums] : partials_) {
    ReductionValue& result = results.emplace_hint(results.end(), key, value)->second;
    for (size_t index = 0; index < std::min(sums.size(), result.words.size()); ++index) {
      if (key.kind == ReductionKind::real) {
        if (result.words[index] == 0) result.words[index] = to_word(sums[index].round_to_real());
      } else if (const std::optional<int64_t> total = sums[index].convert_to_integer()) {
        result.words[index] = *total;
      } else {
        result = {.is_undefined = true};
      }
    }
  }
  return results;
}

size_t Reductions::count_words_with(ReductionKey key, size_t word_count) const {
  size_t other_count = 0;
  for (const Partial& partial : partials_) {
    if (partial.key == key) {
      word_count = std::max(word_count, partial.value.words.size());
    } else {
      other_count += partial.value.words.size();
    }
  }
  return word_count + other_count;
}

}  // namespace tidemark
