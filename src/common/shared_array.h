#pragma once

#include <algorithm>
#include <array>
#include <initializer_list>
#include <memory>
#include <stdexcept>
#include <vector>

#include "common/bytes.h"

namespace tidemark {

// An immutable array of integers. Its copies and its encodings share the elements, and a short one
// allocates nothing. A decoded array does not keep its message allocated.
template <class Element>
class SharedArray {
 public:
  SharedArray() = default;
  SharedArray(std::initializer_list<Element> elements) : SharedArray(std::vector(elements)) {}
  // NOLINTNEXTLINE(google-explicit-constructor)
  SharedArray(std::vector<Element> elements) : size_(elements.size()) {
    if (size_ <= kInlineCount) {
      std::ranges::copy(elements, inline_elements_.begin());
    } else {
      elements.shrink_to_fit();
      shared_elements_ = std::make_shared<const std::vector<Element>>(std::move(elements));
    }
  }
  // No move leaves an array with a size and without its elements.
  SharedArray(const SharedArray&) = default;
  SharedArray& operator=(const SharedArray&) = default;

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  const Element* data() const {
    return shared_elements_ ? shared_elements_->data() : inline_elements_.data();
  }
  const Element* begin() const { return data(); }
  const Element* end() const { return data() + size_; }
  Element operator[](size_t index) const { return data()[index]; }
  Element at(size_t index) const {
    if (index >= size_) throw std::out_of_range("index exceeds the size of a SharedArray");
    return data()[index];
  }
  size_t count_bytes() const { return size_ * sizeof(Element); }
  bool operator==(const SharedArray& other) const { return std::ranges::equal(*this, other); }

  template <class Archive>
  void save(Archive& archive) const {
    archive(Bytes(shared_elements_, std::as_bytes(std::span(data(), size_))));
  }
  template <class Archive>
  void load(Archive& archive) {
    Bytes bytes;
    archive(bytes);
    size_ = bytes.size() / sizeof(Element);
    const auto elements =
        size_ <= kInlineCount ? nullptr : std::make_shared<std::vector<Element>>(size_);
    Element* const target = elements ? elements->data() : inline_elements_.data();
    std::copy_n(bytes.data(), count_bytes(), reinterpret_cast<std::byte*>(target));
    shared_elements_ = elements;
  }

 private:
  // PieceWriter copies so few bytes, so they need no owner.
  static constexpr size_t kInlineCount = 16 / sizeof(Element);

  size_t size_ = 0;
  std::array<Element, kInlineCount> inline_elements_{};
  std::shared_ptr<const std::vector<Element>> shared_elements_;
};

}  // namespace tidemark
