// The flood kernel's shallow-water equations on an unstructured mesh of triangles.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "flood/kernel/kernel_support.h"
#include "flood/kernel/seeded_terrain.h"

namespace tidemark::bench {

using ElementIndex = uint32_t;
// An element at the boundary is its own neighbor.
using Neighbors = std::array<ElementIndex, 3>;

// A square lattice whose cells are each split along a seeded diagonal. Elements are numbered row by
// row, as by a mesh generator, and not by part. Parts have jagged boundaries, as from METIS.
class Mesh {
 public:
  Mesh(uint64_t element_count, uint64_t seed, int part_count);

  size_t get_element_count() const { return 2 * side_ * side_; }
  Neighbors find_neighbors(ElementIndex element) const;
  int find_owner(ElementIndex element) const;
  // In ascending order.
  std::vector<ElementIndex> list_elements(int rank) const;
  double get_bed(ElementIndex element) const;
  // Rough at the scale of an element, so that every element changes in every step.
  double get_initial_depth(ElementIndex element) const;
  flood::FaceCoefficients compute_coefficients() const;

 private:
  bool is_flipped(int64_t row, int64_t column) const;
  // Moves `index` by at most `max_shift_`, depending on the index in the other dimension.
  int64_t shift_index(int64_t index, int64_t other_index) const;

  int64_t side_;
  uint64_t seed_;
  int part_count_;
  int64_t band_count_;
  int64_t max_shift_;
  flood::SeededTerrain terrain_;
};

struct MeshArrays {
  static constexpr size_t kBytesPerElement = 7 * sizeof(double);

  explicit MeshArrays(const std::function<double*(const std::string& name)>& allocate_array);

  double* bed;
  double* max_depth;
  // By the parity of the step.
  std::array<double*, 2> depths;
  // The outflow through each face. Both elements of a face compute it, in place.
  std::array<double*, 3> discharges;
};

// One rank's elements. `mesh` must outlive it.
class MeshPart {
 public:
  // With `is_local`, arrays have the order of get_elements(), and otherwise that of the mesh.
  MeshPart(const Mesh& mesh, int rank, bool is_local);

  // The owned elements, and then the ghosts, each in ascending order.
  const std::vector<ElementIndex>& get_elements() const { return elements_; }
  size_t get_owned_count() const { return neighbors_.size(); }
  // The indices in the arrays of each owned element's neighbors.
  const std::vector<Neighbors>& get_neighbors() const { return neighbors_; }

  // These access only owned elements, and the last also the bed and the depth of ghosts.
  void initialize_arrays(const MeshArrays& arrays) const;
  // The parts' results add up to that of the whole mesh.
  uint64_t compute_checksum(const MeshArrays& arrays, int64_t step_count) const;
  void advance_arrays(const MeshArrays& arrays, int64_t step) const;

 private:
  size_t get_array_index(size_t number) const { return is_local_ ? number : elements_[number]; }

  const Mesh& mesh_;
  bool is_local_;
  std::vector<ElementIndex> elements_;
  std::vector<Neighbors> neighbors_;
};

}  // namespace tidemark::bench
