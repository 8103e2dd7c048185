#pragma once

#include <bit>
#include <cstdint>
#include <map>
#include <vector>

#include "common/fields.h"
#include "protocol/types/exact_sum.h"

namespace tidemark {

enum class ReductionOperation : uint8_t { minimum, maximum, sum };

// What the words of a ReductionValue mean.
enum class ReductionKind : uint8_t {
  // Doubles and int64_t, reduced element by element. A shorter array has no further elements.
  real,
  integer,
  // A double and its location, an int64_t. Of equal values, the lowest location is the result.
  located_real,
  // Any words, which all contributions must share. The operation has no effect.
  broadcast
};

struct ReductionKey {
  uint32_t slot = 0;
  ReductionOperation operation = ReductionOperation::minimum;
  ReductionKind kind = ReductionKind::real;
  auto operator<=>(const ReductionKey&) const = default;
  TIDEMARK_FIELDS(slot, operation, kind)
};

// A contribution or a result.
struct ReductionValue {
  SharedArray<uint64_t> words;
  // A sum of integers has overflowed, broadcasts differ, or `exceeds_memory`. There are no words.
  bool is_undefined = false;
  // See Reductions::discard_arrays().
  bool exceeds_memory = false;

  static ReductionValue from_real(double value) { return {{std::bit_cast<uint64_t>(value)}}; }
  double get_real() const { return std::bit_cast<double>(words.at(0)); }
  bool operator==(const ReductionValue&) const = default;
  TIDEMARK_FIELDS(words, is_undefined, exceeds_memory)
};

using ReductionResults = std::map<ReductionKey, ReductionValue>;

// An element of the result over no values.
uint64_t get_identity(ReductionKey key);

// Partial reductions whose results do not depend on the order or grouping of the values. A sum of
// doubles is exact until it is rounded once, to nearest. A NaN makes any result NaN, and -0 is less
// than +0. Copies share their arrays.
class Reductions {
 public:
  void add_value(ReductionKey key, const ReductionValue& value);
  void add_value(ReductionKey key, double value) {
    add_value(key, ReductionValue::from_real(value));
  }
  void merge_values(const Reductions& other);
  ReductionResults compute_results() const;
  bool is_empty() const { return partials_.empty(); }
  // The size of the program's data in all results, after add_value(key, value).
  size_t count_data_bytes_with(ReductionKey key, const ReductionValue& value) const;
  // The memory of the arrays, and of those of compute_results().
  size_t count_bytes() const;
  size_t count_result_bytes() const;
  // Moves whole slots to the result, until it has more than `size_bytes`.
  Reductions take_part(size_t size_bytes);
  // Frees the values of over two words. Their results are undefined, whatever is added to them.
  void discard_arrays();

  TIDEMARK_FIELDS(partials_)

 private:
  struct Partial {
    ReductionKey key;
    // For a sum, its words and `digits` are those of ExactSums.
    ReductionValue value;
    SharedArray<int32_t> digits;
    size_t count_bytes() const { return value.words.count_bytes() + digits.count_bytes(); }
    TIDEMARK_FIELDS(key, value, digits)
  };

  void merge_partial(const Partial& partial);

  // Sorted by key. A barrier copies and decodes it several times, which is slow with a map.
  std::vector<Partial> partials_;
};

}  // namespace tidemark
