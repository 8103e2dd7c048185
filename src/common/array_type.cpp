#include "common/array_type.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <limits>

#include "common/identifiers.h"

namespace tidemark {
namespace {

constexpr ElementType kUnspecifiedWideReal{ElementKind::real, 16};

bool is_wide_real(ElementType type) {
  return type.size_bytes == kUnspecifiedWideReal.size_bytes &&
         (type.kind == ElementKind::quadruple_real || type.kind == ElementKind::extended_real);
}

bool are_compatible(ElementType first, ElementType second) {
  return first == second || (first == kUnspecifiedWideReal && is_wide_real(second)) ||
         (second == kUnspecifiedWideReal && is_wide_real(first));
}

}  // namespace

ElementType resolve_long_double(ElementType type) {
  if (type != kUnspecifiedWideReal) return type;
  const bool is_quadruple = std::numeric_limits<long double>::digits == 113;
  return {is_quadruple ? ElementKind::quadruple_real : ElementKind::extended_real, type.size_bytes};
}

std::optional<uint64_t> compute_array_size(const ArrayType& type) {
  uint64_t size_bytes = type.element.size_bytes;
  for (const uint64_t extent : type.shape) {
    if (__builtin_mul_overflow(size_bytes, extent, &size_bytes)) return std::nullopt;
  }
  return size_bytes;
}

bool are_compatible(const ArrayType& first, const ArrayType& second) {
  if (!are_compatible(first.element, second.element)) return false;
  if (first.shape.size() <= 1 || second.shape.size() <= 1) return true;
  if (first.is_fortran_order == second.is_fortran_order) return first.shape == second.shape;
  return std::equal(first.shape.begin(), first.shape.end(), second.shape.rbegin(),
                    second.shape.rend());
}

std::string describe_element_type(ElementType type) {
  if (type.kind == ElementKind::record) return fmt::format("{}-byte record", type.size_bytes);
  return fmt::format("{}{}", kElementKindNames.at(to_index(type.kind)), 8 * type.size_bytes);
}

std::string describe_array_type(const ArrayType& type) {
  return fmt::format("{} ({}){}", describe_element_type(type.element), fmt::join(type.shape, ", "),
                     type.is_fortran_order && type.shape.size() > 1 ? " in Fortran order" : "");
}

}  // namespace tidemark
