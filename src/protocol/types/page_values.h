#pragma once

#include <array>
#include <memory>

#include "common/pages.h"

namespace tidemark {

// A value for each page of a block, initially Value{}. A column strip uses two or three pages of
// each block, and those take one cache line instead of an array.
template <class Value>
class PageValues {
 public:
  Value get_value(unsigned index) const {
    if (all_values_) return (*all_values_)[index];
    const unsigned position = find_position(index);
    return position < count_ ? values_[position] : Value{};
  }

  // The reference is valid until the next call.
  Value& operator[](unsigned index) {
    if (all_values_) return (*all_values_)[index];
    const unsigned position = find_position(index);
    if (position == kInlineCount) {
      all_values_ = std::make_unique<std::array<Value, kPagesPerBlock>>();
      for (unsigned old = 0; old < kInlineCount; ++old)
        (*all_values_)[indices_[old]] = values_[old];
      return (*all_values_)[index];
    }
    if (position == count_) indices_[count_++] = static_cast<uint8_t>(index);
    return values_[position];
  }

 private:
  static constexpr unsigned kInlineCount = 4;

  unsigned find_position(unsigned index) const {
    unsigned position = 0;
    while (position < count_ && indices_[position] != index) ++position;
    return position;
  }

  std::unique_ptr<std::array<Value, kPagesPerBlock>> all_values_;
  uint8_t count_ = 0;
  std::array<uint8_t, kInlineCount> indices_{};
  std::array<Value, kInlineCount> values_{};
};

}  // namespace tidemark
