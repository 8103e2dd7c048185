// The C++20 interface for tiled arrays. tiles.h has their rules.
#pragma once

#include <tidemark/tiles.h>

#include <tidemark/tidemark.hpp>

namespace tidemark {

// A handle of a tiled array, which is valid only in this rank.
template <class Element, size_t kDimensionCount>
class TiledArray {
 public:
  using Ranges = std::array<std::array<ptrdiff_t, 2>, kDimensionCount>;

  TiledArray(Element* data, const Ranges& stored_ranges)
      : data_(data), stored_ranges_(stored_ranges) {}

  // The first stored cell.
  Element* data() const { return data_; }

  // Takes the indices of the whole array. In a compact array, a dimension with an index list takes
  // a position in that list.
  template <std::integral... Indices>
  Element& operator()(Indices... indices) const {
    static_assert(sizeof...(Indices) == kDimensionCount);
    const std::array values{static_cast<ptrdiff_t>(indices)...};
    ptrdiff_t offset = 0;
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      const auto [begin, end] = stored_ranges_[dimension];
      offset = offset * (end - begin) + values[dimension] - begin;
    }
    return data_[offset];
  }

  // Returns any ranks' cells.
  std::vector<Element> gather_cells(const std::array<tdm_slice, kDimensionCount>& slices) const {
    size_t count = 1;
    for (const auto [begin, end, step] : slices)
      count *= begin < end && step != 0 ? (end - begin - 1) / step + 1 : 0;
    std::vector<Element> cells(count);
    detail::check_status(
        tdm_gather_cells(data_, slices.data(), cells.data(), count * sizeof(Element)));
    return cells;
  }

  // Fills this rank's tile from an array of any tiling.
  void copy_array(const TiledArray& source) const {
    detail::check_status(tdm_copy_tiled_array(source.data_, data_));
  }

 private:
  Element* data_;
  Ranges stored_ranges_;
};

template <size_t kDimensionCount>
class Tiling {
 public:
  // Collective. `flags` combines values of tdm_tiling_flag.
  Tiling(const std::string& name, const std::array<tdm_tile_dimension, kDimensionCount>& dimensions,
         unsigned flags = 0) {
    if ((flags & TDM_FORTRAN_ORDER) != 0)
      throw Error(TDM_ERROR_INVALID_ARGUMENT, "Tiling: TDM_FORTRAN_ORDER needs the C API");
    detail::check_can_synchronize("Tiling");
    detail::check_status(
        tdm_declare_tiling(name.c_str(), kDimensionCount, dimensions.data(), flags, &handle_));
    for (size_t dimension = 0; dimension < kDimensionCount; ++dimension) {
      auto& [begin, end] = stored_ranges_[dimension];
      detail::check_status(tdm_get_stored_range(handle_, dimension, &begin, &end));
    }
  }

  template <class Element>
  TiledArray<Element, kDimensionCount> map_array(const std::string& name) const {
    void* address = nullptr;
    detail::check_status(tdm_map_tiled_array(
        name.c_str(), handle_, detail::get_element_kind<Element>(), sizeof(Element), &address));
    return {static_cast<Element*>(address), stored_ranges_};
  }

 private:
  const tdm_tiling* handle_ = nullptr;
  std::array<std::array<ptrdiff_t, 2>, kDimensionCount> stored_ranges_{};
};

}  // namespace tidemark
