// Linear predictions of an array's new values from the neighbouring elements of several arrays.
#pragma once

#include <span>

#include "stencil/codec/array_window.h"

namespace tidemark {

inline constexpr unsigned kMaxFieldCount = 16;
// No term of a model is further than this many blocks from the predicted word.
inline constexpr unsigned kMaxTermBlockCount = 3;

// The element `offset` words after the predicted one.
struct StencilTerm {
  ArrayInput input;
  int32_t offset = 0;
  TIDEMARK_FIELDS(input, offset)
};

// first + sign * second. Differences of nearly equal values are exact, which keeps the rounding
// error of a prediction near one unit in the last place.
struct StencilFeature {
  StencilTerm first;
  StencilTerm second;
  int8_t sign = 0;
  TIDEMARK_FIELDS(first, second, sign)
};

// base + coefficients[0] + the sum of coefficients[k + 1] * features[k].
struct FieldPredictor {
  StencilTerm base;
  std::vector<StencilFeature> features;
  std::vector<double> coefficients;
  TIDEMARK_FIELDS(base, features, coefficients)
};

struct ArrayPredictor {
  uint8_t array = 0;
  // Has GridShape::field_count elements.
  std::vector<FieldPredictor> fields;

  // Calls visit(StencilTerm) for every term.
  template <class Visitor>
  void for_each_term(Visitor visit) const {
    for (const FieldPredictor& field : fields) {
      visit(field.base);
      for (const StencilFeature& feature : field.features) {
        visit(feature.first);
        visit(feature.second);
      }
    }
  }
  TIDEMARK_FIELDS(array, fields)
};

// How the words of an array form a grid.
struct GridShape {
  // Whether the words are float instead of double.
  bool is_single_precision = false;
  // The words of a cell: more than 1 in an array of structures.
  uint8_t field_count = 1;
  // The words of a row, or 0 if unknown.
  uint32_t stride = 0;

  size_t get_word_size() const { return is_single_precision ? sizeof(float) : sizeof(double); }
  int64_t get_page_word_count() const { return static_cast<int64_t>(kPageSize / get_word_size()); }
  // The index within page `page_index` of its first word that belongs to `field`.
  int64_t get_first_word(int64_t page_index, unsigned field) const {
    return (field + field_count - page_index * get_page_word_count() % field_count) % field_count;
  }
  TIDEMARK_FIELDS(is_single_precision, field_count, stride)
};

// A predictor reads the new values only of the arrays of earlier predictors, and of earlier pages
// of its own array.
struct StencilModel {
  GridShape shape;
  std::vector<ArrayPredictor> predictors;
  TIDEMARK_FIELDS(shape, predictors)
};

// Writes the words of `field` in the page at `output`, which is aligned for them. Uses
// `coefficients`, of which there is one more than features, instead of the predictor's own. The
// words have the same bits on every processor and in every floating-point environment.
void predict_field(const ArrayWindow& window, GridShape shape, const FieldPredictor& predictor,
                   std::span<const double> coefficients, int64_t page_index, unsigned field,
                   std::byte* output);

}  // namespace tidemark
