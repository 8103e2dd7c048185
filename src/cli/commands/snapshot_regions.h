// Reads the regions of a snapshot. A tiled array reads like an ordinary one with its extents.
#pragma once

#include <functional>

#include "snapshot/generation.h"
#include "tiling/tile_storage.h"

namespace tidemark {

using ByteSink = std::function<void(std::span<const std::byte>)>;

// The arguments of the constructor must outlive it. Throws as Generation does, and
// std::invalid_argument for a malformed tiling.
class RegionReader {
 public:
  RegionReader(const Generation& generation, const Region& region);

  // A tiled array has the size and the type that its program sees.
  const Region& get_region() const { return region_; }
  // Passes the bytes [begin, end) of get_region() to `append_bytes`, in parts.
  void copy_bytes(uint64_t begin, uint64_t end, const ByteSink& append_bytes) const;

 private:
  void copy_tiled_bytes(uint64_t begin, uint64_t end, const ByteSink& append_bytes) const;

  const Generation& generation_;
  Region region_;
  // Empty for an ordinary region.
  std::vector<Tile> tiles_;
  std::optional<TileStorage> storage_;
};

}  // namespace tidemark
