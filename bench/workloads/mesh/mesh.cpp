#include "workloads/mesh/mesh.h"

#include <algorithm>
#include <cmath>

#include "common/weighted_partition.h"

namespace tidemark::bench {

using flood::combine_hashes;

Mesh::Mesh(uint64_t element_count, uint64_t seed, int part_count)
    : side_(static_cast<int64_t>(std::sqrt(element_count / 2))),
      seed_(seed),
      part_count_(part_count),
      band_count_(count_tile_bands(part_count)),
      max_shift_(std::min<int64_t>(side_ / band_count_ / 8, 16)),
      terrain_(side_, 2 * side_, 1, seed) {}

bool Mesh::is_flipped(int64_t row, int64_t column) const {
  return combine_hashes(seed_, row * side_ + column) % 2 != 0;
}

// Element 0 of a cell has its north side, and its west side unless the cell is flipped.
Neighbors Mesh::find_neighbors(ElementIndex element) const {
  const int64_t row = element / 2 / side_;
  const int64_t column = element / 2 % side_;
  const bool is_south = element % 2 != 0;
  const bool is_east = is_south != is_flipped(row, column);
  const auto find_element = [&](int64_t other_row, int64_t other_column, bool is_other_south) {
    if (std::min(other_row, other_column) < 0 || std::max(other_row, other_column) >= side_)
      return element;
    return static_cast<ElementIndex>(2 * (other_row * side_ + other_column) + is_other_south);
  };
  const int64_t next_column = column + (is_east ? 1 : -1);
  return {element ^ 1, find_element(row + (is_south ? 1 : -1), column, !is_south),
          find_element(row, next_column, is_east == is_flipped(row, next_column))};
}

int64_t Mesh::shift_index(int64_t index, int64_t other_index) const {
  const int64_t shift = combine_hashes(seed_ + 1, other_index / 8) % (2 * max_shift_ + 1);
  return std::clamp<int64_t>(index + shift - max_shift_, 0, side_ - 1);
}

int Mesh::find_owner(ElementIndex element) const {
  const int64_t row = element / 2 / side_;
  const int64_t column = element / 2 % side_;
  const PartitionRange ranks =
      find_band_parts(shift_index(row, column) * part_count_ / side_, part_count_, band_count_);
  return static_cast<int>(ranks.begin +
                          shift_index(column, row) * (ranks.end - ranks.begin) / side_);
}

std::vector<ElementIndex> Mesh::list_elements(int rank) const {
  const PartitionRange ranks = find_band_parts(rank, part_count_, band_count_);
  const auto find_candidates = [&](int64_t begin, int64_t end, int64_t count) {
    return flood::Range{begin * side_ / count - max_shift_, end * side_ / count + max_shift_ + 1}
        .intersect({0, side_});
  };
  const flood::Range rows = find_candidates(ranks.begin, ranks.end, part_count_);
  const flood::Range columns =
      find_candidates(rank - ranks.begin, rank - ranks.begin + 1, ranks.end - ranks.begin);
  std::vector<ElementIndex> elements;
  for (int64_t row = rows.begin; row < rows.end; ++row) {
    for (int64_t column = columns.begin; column < columns.end; ++column) {
      const auto element = static_cast<ElementIndex>(2 * (row * side_ + column));
      if (find_owner(element) == rank) elements.insert(elements.end(), {element, element + 1});
    }
  }
  return elements;
}

double Mesh::get_bed(ElementIndex element) const {
  return terrain_.get_bed(element / (2 * side_), element % (2 * side_));
}

double Mesh::get_initial_depth(ElementIndex element) const {
  return static_cast<double>(combine_hashes(seed_ + 2, element) >> 11) * 0x1p-54 - get_bed(element);
}

flood::FaceCoefficients Mesh::compute_coefficients() const {
  const flood::Model model = terrain_.create_model();
  flood::FaceCoefficients face = compute_step_coefficients(model, 0, model.time_step_s).east_face;
  face.wind = 0;
  return face;
}

MeshArrays::MeshArrays(const std::function<double*(const std::string& name)>& allocate_array)
    : bed(allocate_array("bed")),
      max_depth(allocate_array("max_depth")),
      depths{allocate_array("depth_even"), allocate_array("depth_odd")},
      discharges{allocate_array("discharge_0"), allocate_array("discharge_1"),
                 allocate_array("discharge_2")} {}

MeshPart::MeshPart(const Mesh& mesh, int rank, bool is_local)
    : mesh_(mesh), is_local_(is_local), elements_(mesh.list_elements(rank)) {
  std::vector<ElementIndex> ghosts;
  neighbors_.reserve(elements_.size());
  for (const ElementIndex element : elements_) {
    for (const ElementIndex neighbor : neighbors_.emplace_back(mesh.find_neighbors(element))) {
      if (mesh.find_owner(neighbor) != rank) ghosts.push_back(neighbor);
    }
  }
  std::ranges::sort(ghosts);
  elements_.insert(elements_.end(), ghosts.begin(), std::unique(ghosts.begin(), ghosts.end()));
  if (!is_local) return;
  const auto first_ghost = elements_.begin() + std::ssize(neighbors_);
  for (Neighbors& neighbors : neighbors_) {
    for (ElementIndex& neighbor : neighbors) {
      auto position = std::lower_bound(elements_.begin(), first_ghost, neighbor);
      if (position == first_ghost || *position != neighbor)
        position = std::lower_bound(first_ghost, elements_.end(), neighbor);
      neighbor = static_cast<ElementIndex>(position - elements_.begin());
    }
  }
}

void MeshPart::initialize_arrays(const MeshArrays& arrays) const {
  for (size_t number = 0; number < get_owned_count(); ++number) {
    arrays.bed[get_array_index(number)] = mesh_.get_bed(elements_[number]);
    arrays.depths[0][get_array_index(number)] = mesh_.get_initial_depth(elements_[number]);
  }
}

uint64_t MeshPart::compute_checksum(const MeshArrays& arrays, int64_t step_count) const {
  uint64_t checksum = 0;
  for (size_t number = 0; number < get_owned_count(); ++number) {
    uint64_t hash = elements_[number];
    for (const double* array : {arrays.depths[step_count % 2], arrays.max_depth,
                                arrays.discharges[0], arrays.discharges[1], arrays.discharges[2]}) {
      hash = combine_hashes(hash, std::bit_cast<uint64_t>(array[get_array_index(number)]));
    }
    checksum += hash;
  }
  return checksum;
}

void MeshPart::advance_arrays(const MeshArrays& arrays, int64_t step) const {
  const flood::FaceCoefficients face = mesh_.compute_coefficients();
  const double* const depths = arrays.depths[step % 2];
  double* const next_depths = arrays.depths[1 - step % 2];
  for (size_t number = 0; number < get_owned_count(); ++number) {
    const size_t index = get_array_index(number);
    const flood::CellState state{arrays.bed[index], depths[index]};
    double outflow = 0;
    for (size_t side = 0; side < arrays.discharges.size(); ++side) {
      const ElementIndex neighbor = neighbors_[number][side];
      double& discharge = arrays.discharges[side][index];
      discharge = flood::LocalInertialScheme::compute_discharge(
          face, state, {arrays.bed[neighbor], depths[neighbor]}, discharge);
      outflow += discharge;
    }
    next_depths[index] = flood::LocalInertialScheme::add_net_inflow(face, state.depth, 0, outflow);
    arrays.max_depth[index] = std::max(arrays.max_depth[index], next_depths[index]);
  }
}

}  // namespace tidemark::bench
