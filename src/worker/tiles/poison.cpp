#include "worker/tiles/poison.h"

#include <algorithm>
#include <cstring>

#include "common/pages.h"
#include "diff/instruction_set.h"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

namespace tidemark {
namespace {

constexpr size_t kCacheLineSize = 64;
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

#ifdef __x86_64__
template <class Operation>
[[gnu::target("avx2"), gnu::flatten]] auto run_with_avx2(Operation&& operation) {
  return operation();
}
#endif

template <class Operation>
auto dispatch_format(size_t number_size, Operation&& operation) {
  const auto select_format = [&] {
    return number_size == sizeof(float) ? operation(SingleFormat{}) : operation(DoubleFormat{});
  };
#ifdef __x86_64__
  if (get_instruction_set() >= InstructionSet::avx2) return run_with_avx2(select_format);
#endif
  return select_format();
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

#ifdef __x86_64__
template <class Number>
bool stream_numbers(std::span<const std::byte> numbers, std::byte* target,
                    const std::byte* next_numbers) {
  using Bits = typename Number::Bits;
  constexpr size_t kVectorSize = sizeof(__m128i);
  const auto fill_vector = [](Bits bits) {
    return sizeof(Bits) == 4 ? _mm_set1_epi32(static_cast<int>(bits))
                             : _mm_set1_epi64x(static_cast<int64_t>(bits));
  };
  size_t offset = 0;
  bool has_poison = false;
  const auto stream_number = [&] {
    has_poison |= Number::is_poison(load_bits<Bits>(numbers.data() + offset)) != 0;
    for (const size_t end = offset + sizeof(Bits); offset < end; offset += sizeof(int))
      _mm_stream_si32(reinterpret_cast<int*>(target + offset), load_bits<int>(&numbers[offset]));
  };
  while (offset < numbers.size() && reinterpret_cast<uintptr_t>(target + offset) % kVectorSize != 0)
    stream_number();
  // The lower half of a double always matches, so only the upper one counts.
  static_assert(sizeof(Bits) == 4 || static_cast<uint32_t>(Number::kMask) == 0);
  __m128i matches = _mm_setzero_si128();
  const auto stream_vector = [&] {
    const __m128i bits = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&numbers[offset]));
    matches |= _mm_cmpeq_epi32(bits & fill_vector(Number::kMask), fill_vector(Number::kPattern));
    _mm_stream_si128(reinterpret_cast<__m128i*>(target + offset), bits);
    offset += kVectorSize;
  };
  while (offset + kCacheLineSize <= numbers.size()) {
    __builtin_prefetch(next_numbers + offset, 0, 2);
    for (size_t count = 0; count < kCacheLineSize / kVectorSize; ++count) stream_vector();
  }
  while (offset + kVectorSize <= numbers.size()) stream_vector();
  while (offset < numbers.size()) stream_number();
  return has_poison || (_mm_movemask_epi8(matches) & (sizeof(Bits) == 4 ? 0xffff : 0xf0f0)) != 0;
}
#endif

// Whether `byte` may be that of poison which has kHigherByteCount more significant bytes, in
// either format.
template <unsigned kHigherByteCount>
bool is_marker_byte(uint8_t byte) {
  constexpr auto get_byte = [](auto bits) {
    return static_cast<uint8_t>(bits >> 8 * (sizeof bits - 1 - kHigherByteCount));
  };
  constexpr uint8_t kPattern = get_byte(DoubleFormat::kPattern);
  constexpr uint8_t kMask = get_byte(DoubleFormat::kMask) & get_byte(SingleFormat::kMask) &
                            ~(kPattern ^ get_byte(SingleFormat::kPattern));
  return (byte & kMask) == (kPattern & kMask);
}

// A match has the three most significant bytes of a number at its end, or swapped at its start. One
// random offset in 32,768 has them too. The loop has no exit, so that the compiler vectorizes it.
bool may_have_match(const uint8_t* bytes, size_t offset_count) {
  uint8_t results = 0;
  for (size_t offset = 0; offset < offset_count; ++offset) {
    const uint8_t* const word = bytes + offset;
    results |= static_cast<uint8_t>(
        (is_marker_byte<0>(word[7]) & is_marker_byte<1>(word[6]) & is_marker_byte<2>(word[5])) |
        (is_marker_byte<0>(word[0]) & is_marker_byte<1>(word[1]) & is_marker_byte<2>(word[2])));
  }
  return results != 0;
}

std::optional<PoisonMatch> match_word(const std::byte* bytes, size_t offset) {
  constexpr uint32_t kSignAndQuietBits = 0x80400000;
  const auto is_single_poison = [](uint64_t bits) {
    return (static_cast<uint32_t>(bits) & ~kSignAndQuietBits) == SingleFormat::kPattern;
  };
  for (const bool is_swapped : {false, true}) {
    uint64_t word = load_bits<uint64_t>(bytes + offset);
    if (is_swapped) word = __builtin_bswap64(word);
    if (is_single_poison(word) && is_single_poison(word >> 32))
      return PoisonMatch{offset, is_swapped};
    const auto location = find_poison_location(std::as_bytes(std::span(&word, 1)));
    if (DoubleFormat::is_poison(word) != 0 && location)
      return PoisonMatch{offset, is_swapped, location};
  }
  return std::nullopt;
}

std::optional<PoisonMatch> find_match(const std::byte* bytes, IndexRange offsets) {
  constexpr size_t kVectorSize = 32;
  for (size_t begin = offsets.begin; begin < offsets.end; begin += kVectorSize) {
    const size_t count = std::min(kVectorSize, offsets.end - begin);
    if (!may_have_match(reinterpret_cast<const uint8_t*>(bytes + begin), count)) continue;
    for (size_t offset = begin; offset < begin + count; ++offset) {
      if (const std::optional<PoisonMatch> match = match_word(bytes, offset)) return match;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<PoisonMatch> find_untyped_poison(std::span<const std::byte> bytes, size_t offset) {
  constexpr size_t kStepSize = 256;
  // The processor's own prefetcher stops at the end of a page.
  constexpr size_t kPrefetchDistance = kPageSize;
  const size_t end = bytes.size() - std::min(bytes.size(), sizeof(uint64_t) - 1);
  const auto* const data = reinterpret_cast<const uint8_t*>(bytes.data());
  return dispatch_format(sizeof(double), [&](auto) -> std::optional<PoisonMatch> {
    for (size_t begin = offset; begin < end; begin += kStepSize) {
      const size_t count = std::min(kStepSize, end - begin);
      for (size_t line = 0; line < kStepSize; line += kCacheLineSize)
        __builtin_prefetch(data + std::min(begin + line + kPrefetchDistance, end));
      if (!may_have_match(data + begin, count)) continue;
      if (const auto match = find_match(bytes.data(), {begin, begin + count})) return match;
    }
    return std::nullopt;
  });
}

void fill_poison(std::span<std::byte> numbers, size_t number_size, size_t location) {
  dispatch_format(number_size, [&]<class Number>(Number) {
    for (size_t offset = 0; offset < numbers.size(); offset += number_size) {
      const typename Number::Bits bits = Number::create_poison(location + offset);
      std::memcpy(numbers.data() + offset, &bits, sizeof bits);
    }
  });
}

std::optional<size_t> find_overwritten_poison(const std::byte* window,
                                              std::span<const IndexRange> ranges,
                                              size_t number_size, size_t location) {
  return dispatch_format(number_size, [&]<class Number>(Number) -> std::optional<size_t> {
    for (size_t number = 0; number < ranges.size(); ++number) {
      // Each range is in another page, and too short for the processor's own prefetching.
      const IndexRange next = ranges[std::min(number + 1, ranges.size() - 1)];
      for (size_t offset = next.begin; offset < next.end; offset += kCacheLineSize)
        __builtin_prefetch(window + offset, 0, 2);
      const IndexRange range = ranges[number];
      const auto first = Number::create_poison(location + range.begin);
      const auto offset = find_number<typename Number::Bits>(
          {window + range.begin, range.size()}, [&](auto bits, size_t index) {
            return bits ^ static_cast<decltype(bits)>(first + index * Number::kIncrement);
          });
      if (offset) return range.begin + *offset;
    }
    return std::nullopt;
  });
}

std::optional<size_t> find_poison(std::span<const std::byte> numbers, size_t number_size) {
  return dispatch_format(number_size, [&]<class Number>(Number) {
    return find_number<typename Number::Bits>(
        numbers, [](auto bits, size_t) { return Number::is_poison(bits); });
  });
}

bool has_copied_single_poison(std::span<const std::byte> numbers) {
  const auto is_poison = [](uint32_t bits, size_t) -> uint32_t {
    return bits == SingleFormat::kPattern;
  };
  return find_number<uint32_t>(numbers, is_poison).has_value();
}

std::optional<size_t> copy_numbers(std::span<const std::byte> numbers, size_t number_size,
                                   std::byte* target,
                                   [[maybe_unused]] const std::byte* next_numbers) {
#ifdef __x86_64__
  if (next_numbers != nullptr && !dispatch_format(number_size, [&]<class Number>(Number) {
        return stream_numbers<Number>(numbers, target, next_numbers);
      })) {
    return std::nullopt;
  }
#endif
  std::memcpy(target, numbers.data(), numbers.size());
  return find_poison(numbers, number_size);
}

void finish_copies() {
#ifdef __x86_64__
  _mm_sfence();
#endif
}

std::optional<size_t> find_poison_location(std::span<const std::byte> number) {
  if (number.size() != sizeof(double)) return std::nullopt;
  const uint64_t payload =
      load_bits<uint64_t>(number.data()) % (uint64_t{1} << DoubleFormat::kMarkerShift);
  return payload % 2 == 0 ? std::nullopt : std::optional((payload - 1) * 4);
}

}  // namespace tidemark
