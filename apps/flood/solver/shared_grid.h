// The solver's grid in shared memory, as ordinary regions or as tiled arrays.
#pragma once

#include <tidemark/tiles.h>

#include <optional>

#include "flood/kernel/model.h"

namespace tidemark::flood {

enum class ArrayStorage {
  kRegions,
  // The rank declares its part and a halo of one cell, and keeps the indices of the whole grid.
  kTiled,
  // The same, but the arrays have only that rectangle.
  kCompact
};

// They differ only in their halos, and are null for ArrayStorage::kRegions.
struct GridTilings {
  // For the bed and the depth.
  const tdm_tiling* cells = nullptr;
  const tdm_tiling* east_discharge = nullptr;
  const tdm_tiling* south_discharge = nullptr;
  const tdm_tiling* max_depth = nullptr;
};

// Unless `storage` is ArrayStorage::kRegions, it is collective, and precedes all writes.
GridTilings declare_part(const Model& model, const Rectangle& part, ArrayStorage storage);

class SharedGrid {
 public:
  SharedGrid(const Rectangle& extent, const GridTilings& tilings);

  // It covers at least the rank's part and the adjacent cells.
  const GridView& get_view() const { return view_; }
  bool is_tiled() const { return is_tiled_; }

  // The next three can read any rank's cells. This one calls `visit` for bands of rows that cover
  // `cells`, each with a view that has the band.
  void visit_bands(const Rectangle& cells,
                   const std::function<void(const GridView&, const Rectangle&)>& visit) const;
  // A view of the whole grid, which may be a copy in `storage`.
  GridView load_whole_grid(std::optional<PrivateGrid>& storage) const;
  // See DepthReader.
  std::vector<double> read_depths(const Rectangle& cells, int64_t stride) const;

 private:
  void gather_grid(const GridView& target) const;

  Rectangle extent_;
  bool is_tiled_;
  GridView view_;
};

}  // namespace tidemark::flood
