#include "random_tiling.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

namespace tidemark::test {

RandomTiling::RandomTiling(uint64_t seed, size_t cell_count, uint64_t variant) {
  std::mt19937_64 random(seed);
  dimensions_.resize(1 + random() % 4);
  strides_.resize(dimensions_.size());
  if (random() % 3 == 0) mesh_dimension_ = random() % dimensions_.size();
  if (random() % 2 == 0) flags_ |= TDM_FORTRAN_ORDER;
  size_t stride = 1;
  bool has_periodic_dimension = false;
  for (size_t number = dimensions_.size(); number-- != 0;) {
    const double mean = std::pow(static_cast<double>(cell_count) / stride, 1.0 / (number + 1));
    // Short dimensions stand for interleaved variables, and long ones give rows of several pages.
    const double factor = number == 0 ? 1 : std::array{0.0, 0.5, 1.0, 8.0}[random() % 4];
    tdm_tile_dimension& dimension = dimensions_[number];
    dimension.extent = dimension.end = 2 + static_cast<size_t>(mean * factor) + random() % 2;
    dimension.halo_width = random() % 3;
    dimension.is_periodic = number != mesh_dimension_ && random() % 5 == 0;
    has_periodic_dimension |= dimension.is_periodic != 0;
    strides_[number] = stride;
    stride *= dimension.extent;
  }
  owners_.resize(stride);
  random.seed(random() + variant);
  if (!has_periodic_dimension && random() % 2 == 0) flags_ |= TDM_COMPACT;
  if (mesh_dimension_ < dimensions_.size()) {
    divide_mesh(random);
  } else {
    divide_box(random, dimensions_, 0, tdm_get_worker_count());
  }
}

void RandomTiling::divide_box(std::mt19937_64& random, std::vector<tdm_tile_dimension> box,
                              int first_rank, int rank_count) {
  if (rank_count > 1) {
    const size_t number = random() % box.size();
    const size_t size = box[number].end - box[number].begin;
    std::vector<tdm_tile_dimension> second_box = box;
    box[number].end = second_box[number].begin += (random() % (size + 1) + size / 2) / 2;
    divide_box(random, box, first_rank, rank_count / 2);
    return divide_box(random, second_box, first_rank + rank_count / 2, rank_count - rank_count / 2);
  }
  if (first_rank == tdm_get_rank()) dimensions_ = box;
  for (size_t cell = 0; cell < owners_.size(); ++cell) {
    bool is_owned = true;
    for (size_t number = 0; number < box.size(); ++number) {
      const size_t index = cell / strides_[number] % box[number].extent;
      is_owned &= box[number].begin <= index && index < box[number].end;
    }
    if (is_owned) owners_[cell] = first_rank;
  }
}

size_t RandomTiling::get_mesh_neighbour(size_t index) const {
  return (index + (index % 7 == 0 ? index * index : 1)) % dimensions_[mesh_dimension_].extent;
}

void RandomTiling::divide_mesh(std::mt19937_64& random) {
  tdm_tile_dimension& dimension = dimensions_[mesh_dimension_];
  const size_t max_run_size = 1 + random() % (dimension.extent / 8 + 1);
  std::vector<int> index_owners;
  while (index_owners.size() < dimension.extent) {
    const int owner = static_cast<int>(random() % tdm_get_worker_count());
    index_owners.insert(index_owners.end(), 1 + random() % max_run_size, owner);
  }
  for (size_t cell = 0; cell < owners_.size(); ++cell)
    owners_[cell] = index_owners[cell / strides_[mesh_dimension_] % dimension.extent];
  std::set<size_t> ghosts;
  for (size_t index = 0; index < dimension.extent; ++index) {
    if (index_owners[index] != tdm_get_rank()) continue;
    mesh_indices_.push_back(index);
    const size_t neighbour = get_mesh_neighbour(index);
    if (index_owners[neighbour] != tdm_get_rank()) ghosts.insert(neighbour);
  }
  if (random() % 2 == 0) std::shuffle(mesh_indices_.begin(), mesh_indices_.end(), random);
  dimension = {.extent = dimension.extent,
               .owned_count = mesh_indices_.size(),
               .ghost_count = ghosts.size()};
  mesh_indices_.insert(mesh_indices_.end(), ghosts.rbegin(), ghosts.rend());
  dimension.indices = mesh_indices_.data();
}

const tdm_tiling* RandomTiling::declare_tiling(const std::string& name) {
  const size_t count = dimensions_.size();
  const bool is_reversed = (flags_ & TDM_FORTRAN_ORDER) != 0;
  std::vector<tdm_tile_dimension> dimensions = dimensions_;
  if (is_reversed) std::ranges::reverse(dimensions);
  const tdm_tiling* tiling = nullptr;
  tdm_declare_tiling(name.c_str(), count, dimensions.data(), flags_, &tiling);
  offsets_.resize(count);
  size_t stride = 1;
  for (size_t number = count; number-- != 0;) {
    ptrdiff_t begin = 0;
    ptrdiff_t end = 0;
    tdm_get_stored_range(tiling, is_reversed ? count - 1 - number : number, &begin, &end);
    const bool is_local = number == mesh_dimension_ && (flags_ & TDM_COMPACT) != 0;
    offsets_[number].resize(dimensions_[number].extent);
    for (ptrdiff_t index = begin; index < end; ++index)
      offsets_[number][is_local ? mesh_indices_[index] : index] = (index - begin) * stride;
    stride *= end - begin;
  }
  return tiling;
}

size_t RandomTiling::get_neighbour(size_t cell, uint64_t choice) const {
  size_t neighbour = 0;
  for (size_t number = 0; number < dimensions_.size(); ++number, choice /= 15) {
    const tdm_tile_dimension& dimension = dimensions_[number];
    const size_t index = cell / strides_[number] % dimension.extent;
    const size_t width = dimension.halo_width;
    size_t other = index + choice % (2 * width + 1) - width;
    if (dimension.is_periodic != 0) other = (other + dimension.extent) % dimension.extent;
    if (number == mesh_dimension_ && choice % 3 != 0) other = get_mesh_neighbour(index);
    neighbour += (other < dimension.extent ? other : index) * strides_[number];
  }
  return neighbour;
}

size_t RandomTiling::get_offset(size_t cell) const {
  size_t offset = 0;
  for (size_t number = 0; number < dimensions_.size(); ++number)
    offset += offsets_[number][cell / strides_[number] % dimensions_[number].extent];
  return offset;
}

std::vector<tdm_slice> RandomTiling::select_slices(std::mt19937_64& random,
                                                   std::vector<size_t>& cells) const {
  std::vector<tdm_slice> slices;
  cells = {0};
  for (const tdm_tile_dimension& dimension : dimensions_) {
    const size_t begin = random() % dimension.extent;
    const tdm_slice slice{begin, begin + 1 + random() % (dimension.extent - begin),
                          1 + random() % 3};
    slices.push_back(slice);
    std::vector<size_t> next_cells;
    for (const size_t cell : cells) {
      for (size_t index = slice.begin; index < slice.end; index += slice.step)
        next_cells.push_back(cell * dimension.extent + index);
    }
    cells = next_cells;
  }
  if ((flags_ & TDM_FORTRAN_ORDER) != 0) std::ranges::reverse(slices);
  return slices;
}

}  // namespace tidemark::test
