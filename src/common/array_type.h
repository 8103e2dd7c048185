// The element type and shape with which tdm_map_array has created a region.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/fields.h"

namespace tidemark {

inline constexpr size_t kMaxDimensionCount = 32;

enum class ElementKind : uint8_t {
  signed_integer,
  unsigned_integer,
  real,
  complex,
  boolean,
  record,
  // The two formats of 16 bytes: IEEE binary128, and the 80 bits of x87. Only the snapshots of
  // earlier releases have a `real` of that size, which may be either.
  quadruple_real,
  extended_real
};

// Indexed by ElementKind. Snapshots store these names.
inline constexpr std::array<std::string_view, 8> kElementKindNames{
    "int", "uint", "float", "complex", "bool", "record", "quadruple", "extended"};

struct ElementType {
  ElementKind kind = ElementKind::unsigned_integer;
  uint64_t size_bytes = 1;
  auto operator<=>(const ElementType&) const = default;
  TIDEMARK_FIELDS(kind, size_bytes)
};

struct ArrayType {
  ElementType element;
  // A scalar has no extents.
  std::vector<uint64_t> shape;
  // In Fortran order the first index varies fastest, and otherwise the last.
  bool is_fortran_order = false;
  auto operator<=>(const ArrayType&) const = default;
  TIDEMARK_FIELDS(element, shape, is_fortran_order)
};

// Returns the size in bytes, or nothing if that overflows 64 bits.
std::optional<uint64_t> compute_array_size(const ArrayType& type);

// Replaces a `real` of 16 bytes by the format of this platform's long double.
ElementType resolve_long_double(ElementType type);

// Returns whether both types give the same meaning to memory of their size. The element types must
// be equal. So must the extents in the order of their strides, unless one array is flat.
bool are_compatible(const ArrayType& first, const ArrayType& second);

// For example "float64".
std::string describe_element_type(ElementType type);
// For example "float64 (40, 60) in Fortran order".
std::string describe_array_type(const ArrayType& type);

}  // namespace tidemark
