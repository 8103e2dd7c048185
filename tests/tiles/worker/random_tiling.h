// A seeded tiling with a stencil that reads its halos. Dimensions are in C order.
#pragma once

#include <tidemark/tiles.h>

#include <random>
#include <string>
#include <vector>

namespace tidemark::test {

class RandomTiling {
 public:
  // The array has about `cell_count` cells. `variant` changes only the tiles and their storage.
  RandomTiling(uint64_t seed, size_t cell_count, uint64_t variant = 0);

  const tdm_tiling* declare_tiling(const std::string& name);
  size_t get_cell_count() const { return owners_.size(); }
  int get_owner(size_t cell) const { return owners_[cell]; }
  // A cell that the owner of `cell` may read. `choice` is any number.
  size_t get_neighbour(size_t cell, uint64_t choice) const;
  // The offset of `cell` in this rank's arrays. Requires declare_tiling() before.
  size_t get_offset(size_t cell) const;
  // Returns random slices in the program's order, and stores their cells.
  std::vector<tdm_slice> select_slices(std::mt19937_64& random, std::vector<size_t>& cells) const;

 private:
  void divide_box(std::mt19937_64& random, std::vector<tdm_tile_dimension> box, int first_rank,
                  int rank_count);
  void divide_mesh(std::mt19937_64& random);
  size_t get_mesh_neighbour(size_t index) const;

  std::vector<tdm_tile_dimension> dimensions_;
  std::vector<size_t> strides_;
  unsigned flags_ = 0;
  // The dimension with index lists, if it is below the dimension count.
  size_t mesh_dimension_ = SIZE_MAX;
  std::vector<size_t> mesh_indices_;
  std::vector<int> owners_;
  // By dimension and index: the index's part of get_offset().
  std::vector<std::vector<size_t>> offsets_;
};

}  // namespace tidemark::test
