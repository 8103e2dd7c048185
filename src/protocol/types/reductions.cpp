#include "protocol/types/reductions.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tidemark {
namespace {

using enum ReductionOperation;
using Limits = std::numeric_limits<double>;
using Words = SharedArray<uint64_t>;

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

bool is_sum(ReductionKey key) {
  return key.operation == sum &&
         (key.kind == ReductionKind::real || key.kind == ReductionKind::integer);
}

uint64_t select_extreme(ReductionKey key, uint64_t total, uint64_t word) {
  if (key.kind == ReductionKind::real) {
    return to_word(
        to_real(is_more_extreme(key.operation, to_real(word), to_real(total)) ? word : total));
  }
  return key.operation == minimum ? std::min(to_integer(total), to_integer(word))
                                  : std::max(to_integer(total), to_integer(word));
}

Words combine_elements(ReductionKey key, const Words& totals, const Words& words) {
  std::vector<uint64_t> results(std::max(totals.size(), words.size()), get_identity(key));
  std::ranges::copy(totals, results.begin());
  for (size_t index = 0; index < words.size(); ++index)
    results[index] = select_extreme(key, results[index], words[index]);
  return results;
}

Words combine_locations(ReductionOperation operation, const Words& best, const Words& words) {
  const double value = to_real(words.at(0));
  if (best.empty() || is_more_extreme(operation, value, to_real(best[0])) ||
      (to_word(value) == best[0] && to_integer(words.at(1)) < to_integer(best.at(1)))) {
    return {to_word(value), words.at(1)};
  }
  return best;
}

// The first word of a broadcast is its size.
size_t count_data_bytes(ReductionKey key, const Words& words) {
  return key.kind == ReductionKind::broadcast && !words.empty() ? words[0] : words.count_bytes();
}

}  // namespace

uint64_t get_identity(ReductionKey key) {
  if (key.operation == sum) return 0;
  if (key.kind == ReductionKind::integer) return key.operation == minimum ? INT64_MAX : INT64_MIN;
  return to_word(key.operation == minimum ? Limits::infinity() : -Limits::infinity());
}

void Reductions::merge_partial(const Partial& partial) {
  const auto& [key, value, digits] = partial;
  const auto entry = std::ranges::lower_bound(partials_, key, {}, &Partial::key);
  if (entry == partials_.end() || entry->key != key) {
    partials_.insert(entry, partial);
    return;
  }
  ReductionValue& total = entry->value;
  const bool is_conflict = key.kind == ReductionKind::broadcast && total.words != value.words;
  if (total.is_undefined || value.is_undefined || is_conflict) {
    *entry = {
        key,
        {.is_undefined = true, .exceeds_memory = total.exceeds_memory || value.exceeds_memory}};
  } else if (is_sum(key)) {
    const auto add_sums = key.kind == ReductionKind::real ? add_real_sums : add_integer_sums;
    const ExactSums sums = add_sums({total.words, entry->digits}, {value.words, digits});
    total.words = sums.words;
    entry->digits = sums.digits;
  } else if (key.kind == ReductionKind::located_real) {
    total.words = combine_locations(key.operation, total.words, value.words);
  } else if (key.kind != ReductionKind::broadcast) {
    total.words = combine_elements(key, total.words, value.words);
  }
}

// A partial has one encoding for all NaNs, even if it has a single contribution.
void Reductions::add_value(ReductionKey key, const ReductionValue& value) {
  if (value.is_undefined || key.kind == ReductionKind::broadcast) {
    merge_partial({key, value});
  } else if (is_sum(key)) {
    const ExactSums sums = key.kind == ReductionKind::real ? create_real_sums(value.words)
                                                           : create_integer_sums(value.words);
    merge_partial({key, {sums.words}, sums.digits});
  } else if (key.kind == ReductionKind::located_real) {
    merge_partial({key, {combine_locations(key.operation, {}, value.words)}});
  } else {
    merge_partial({key, {combine_elements(key, {}, value.words)}});
  }
}

void Reductions::merge_values(const Reductions& other) {
  if (partials_.empty()) {
    partials_ = other.partials_;
    return;
  }
  for (const Partial& partial : other.partials_) merge_partial(partial);
}

ReductionResults Reductions::compute_results() const {
  ReductionResults results;
  for (const auto& [key, value, digits] : partials_) {
    ReductionValue& result = results.emplace_hint(results.end(), key, value)->second;
    if (!is_sum(key) || value.words.empty()) continue;
    result.words = key.kind == ReductionKind::real ? round_real_sums({value.words, digits})
                                                   : convert_integer_sums({value.words, digits});
    result.is_undefined = result.words.empty();
  }
  return results;
}

size_t Reductions::count_data_bytes_with(ReductionKey key, const ReductionValue& value) const {
  size_t slot_size = count_data_bytes(key, value.words);
  size_t other_size = 0;
  for (const Partial& partial : partials_) {
    const size_t size = count_data_bytes(partial.key, partial.value.words);
    if (partial.key == key) {
      slot_size = std::max(slot_size, size);
    } else {
      other_size += size;
    }
  }
  return slot_size + other_size;
}

size_t Reductions::count_bytes() const {
  size_t size = 0;
  for (const Partial& partial : partials_) size += partial.count_bytes();
  return size;
}

size_t Reductions::count_result_bytes() const {
  size_t size = 0;
  for (const Partial& partial : partials_) size += partial.value.words.count_bytes();
  return size;
}

Reductions Reductions::take_part(size_t size_bytes) {
  auto end = partials_.begin();
  for (size_t size = 0; end != partials_.end() && size <= size_bytes; ++end)
    size += end->count_bytes();
  Reductions part;
  part.partials_.assign(partials_.begin(), end);
  partials_.erase(partials_.begin(), end);
  return part;
}

void Reductions::discard_arrays() {
  for (Partial& partial : partials_) {
    if (partial.value.words.size() > 2)
      partial = {partial.key, {.is_undefined = true, .exceeds_memory = true}};
  }
}

}  // namespace tidemark
