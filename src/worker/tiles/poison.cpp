#include "worker/tiles/poison.h"

#include <cstring>

#include "common/pages.h"

namespace tidemark {
namespace {

constexpr uint32_t kMarker = 0x1bad;
constexpr unsigned kMarkerBitCount = 13;

// The bits of a floating-point number with `kFractionBitCount` bits of fraction.
template <class BitsType, unsigned kFractionBitCount>
struct Format {
  using Bits = BitsType;
  static constexpr Bits kExponentBits = ~Bits{0} >> (kFractionBitCount + 1) << kFractionBitCount;
  // The quiet bit precedes the marker.
  static constexpr unsigned kMarkerShift = kFractionBitCount - 1 - kMarkerBitCount;
  static constexpr Bits kPattern = kExponentBits | Bits{kMarker} << kMarkerShift;
  static constexpr Bits kMask = kExponentBits | ((Bits{1} << kMarkerBitCount) - 1) << kMarkerShift;

  // The difference between the poison of two adjacent numbers.
  static constexpr Bits kIncrement = sizeof(Bits) == 4 ? 0 : 2;

  // The lowest bit shows that no conversion has truncated the location.
  static Bits create_poison(size_t location) {
    if constexpr (sizeof(Bits) == 4) return kPattern;
    return static_cast<Bits>(kPattern + 1 + location / 4);
  }
  // Only poison borrows from the sign bit. Unlike a comparison, SSE2 can do that with 64 bits.
  static Bits is_poison(Bits bits) {
    return (((bits & kMask) ^ kPattern) - 1) >> (8 * sizeof(Bits) - 1);
  }
};

using SingleFormat = Format<uint32_t, 23>;
using DoubleFormat = Format<uint64_t, 52>;
static_assert(kAddressSpaceSize / 4 <= uint64_t{1} << DoubleFormat::kMarkerShift);

template <class Bits>
Bits load_bits(const std::byte* address) {
  Bits bits = 0;
  std::memcpy(&bits, address, sizeof bits);
  return bits;
}

template <class Operation>
auto dispatch_format(size_t number_size, Operation&& operation) {
  return number_size == sizeof(float) ? operation(SingleFormat{}) : operation(DoubleFormat{});
}

// Returns the first offset at which test(bits, index) is not 0. The first loop has no exit, so
// that the compiler vectorizes it.
template <class Bits, class Test>
std::optional<size_t> find_number(std::span<const std::byte> numbers, Test&& test) {
  const auto test_number = [&](size_t index) {
    return test(load_bits<Bits>(numbers.data() + index * sizeof(Bits)), index);
  };
  decltype(test_number(0)) results = 0;
  for (size_t index = 0; index < numbers.size() / sizeof(Bits); ++index)
    results |= test_number(index);
  if (results == 0) return std::nullopt;
  size_t index = 0;
  while (test_number(index) == 0) ++index;
  return index * sizeof(Bits);
}

}  // namespace

void fill_poison(std::span<std::byte> numbers, size_t number_size, size_t location) {
  dispatch_format(number_size, [&]<class Number>(Number) {
    for (size_t offset = 0; offset < numbers.size(); offset += number_size) {
      const typename Number::Bits bits = Number::create_poison(location + offset);
      std::memcpy(numbers.data() + offset, &bits, sizeof bits);
    }
  });
}

std::optional<size_t> find_overwritten_poison(std::span<const std::byte> numbers,
                                              size_t number_size, size_t location) {
  return dispatch_format(number_size, [&]<class Number>(Number) {
    const auto first = Number::create_poison(location);
    return find_number<typename Number::Bits>(numbers, [&](auto bits, size_t index) {
      return bits ^ static_cast<decltype(bits)>(first + index * Number::kIncrement);
    });
  });
}

std::optional<size_t> find_poison(std::span<const std::byte> numbers, size_t number_size) {
  return dispatch_format(number_size, [&]<class Number>(Number) {
    return find_number<typename Number::Bits>(
        numbers, [](auto bits, size_t) { return Number::is_poison(bits); });
  });
}

std::optional<size_t> find_poison_location(std::span<const std::byte> number) {
  if (number.size() != sizeof(double)) return std::nullopt;
  const uint64_t payload =
      load_bits<uint64_t>(number.data()) % (uint64_t{1} << DoubleFormat::kMarkerShift);
  return payload % 2 == 0 ? std::nullopt : std::optional((payload - 1) * 4);
}

}  // namespace tidemark
