// The C++20 interface for reductions of arrays, of integers and with a location, for broadcasts and
// for weighted partitions. tidemark.h has their rules.
#pragma once

#include <tidemark/tidemark.hpp>

namespace tidemark {

// Adds `values` to a reduction of the next barrier, element by element.
inline void contribute_values(uint32_t slot, Reduction operation, std::span<const double> values) {
  detail::check_status(tdm_contribute_values(slot, static_cast<tdm_reduction>(operation),
                                             values.data(), values.size()));
}

// The first `count` elements of a result of the last completed barrier.
inline std::vector<double> get_reductions(uint32_t slot, Reduction operation, size_t count) {
  std::vector<double> results(count);
  detail::check_status(
      tdm_get_reductions(slot, static_cast<tdm_reduction>(operation), results.data(), count));
  return results;
}

inline void contribute_integers(uint32_t slot, Reduction operation,
                                std::span<const int64_t> values) {
  detail::check_status(tdm_contribute_integers(slot, static_cast<tdm_reduction>(operation),
                                               values.data(), values.size()));
}

inline std::vector<int64_t> get_integer_reductions(uint32_t slot, Reduction operation,
                                                   size_t count) {
  std::vector<int64_t> results(count);
  detail::check_status(tdm_get_integer_reductions(slot, static_cast<tdm_reduction>(operation),
                                                  results.data(), count));
  return results;
}

inline void contribute_integer(uint32_t slot, Reduction operation, int64_t value) {
  contribute_integers(slot, operation, {&value, 1});
}

inline int64_t get_integer_reduction(uint32_t slot, Reduction operation) {
  return get_integer_reductions(slot, operation, 1)[0];
}

struct LocatedValue {
  double value = 0;
  int64_t location = 0;
};

inline void contribute_location(uint32_t slot, Reduction operation, double value,
                                int64_t location) {
  detail::check_status(
      tdm_contribute_location(slot, static_cast<tdm_reduction>(operation), value, location));
}

inline LocatedValue get_location(uint32_t slot, Reduction operation) {
  LocatedValue result;
  detail::check_status(tdm_get_location(slot, static_cast<tdm_reduction>(operation), &result.value,
                                        &result.location));
  return result;
}

// Sends `elements` to all workers with the next barrier. Padding must be initialized, because a
// replay compares it.
template <class Range>
void broadcast_array(uint32_t slot, const Range& elements) {
  static_assert(std::is_trivially_copyable_v<std::remove_cvref_t<decltype(*std::data(elements))>>);
  const std::span bytes = std::as_bytes(std::span(elements));
  detail::check_status(tdm_broadcast_bytes(slot, bytes.data(), bytes.size()));
}

// A broadcast of the last completed barrier.
template <class Element>
std::vector<Element> get_broadcast(uint32_t slot) {
  static_assert(std::is_trivially_copyable_v<Element>);
  size_t size = 0;
  detail::check_status(tdm_get_broadcast_size(slot, &size));
  std::vector<Element> elements(size / sizeof(Element));
  detail::check_status(tdm_get_broadcast(slot, elements.data(), elements.size() * sizeof(Element)));
  return elements;
}

// The range of `part`, out of `part_count` of nearly equal weight.
inline tdm_range partition_indices(std::span<const int64_t> weights, int part, int part_count) {
  tdm_range indices{};
  detail::check_status(
      tdm_partition_indices(weights.data(), weights.size(), part, part_count, &indices));
  return indices;
}

struct GridPart {
  tdm_range rows{};
  tdm_range columns{};
};

// The same for a grid whose rows have `column_count` weights each.
inline GridPart partition_grid(std::span<const uint8_t> weights, size_t column_count,
                               tdm_layout layout, int part, int part_count) {
  if (column_count == 0 || weights.size() % column_count != 0) {
    throw Error(TDM_ERROR_INVALID_ARGUMENT, "partition_grid: " + std::to_string(weights.size()) +
                                                " weights do not fill rows of column_count " +
                                                std::to_string(column_count));
  }
  GridPart result;
  detail::check_status(tdm_partition_grid(weights.data(), weights.size() / column_count,
                                          column_count, layout, part, part_count, &result.rows,
                                          &result.columns));
  return result;
}

}  // namespace tidemark
