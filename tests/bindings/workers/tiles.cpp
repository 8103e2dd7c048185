// With 3 workers.
#include <tidemark/tiles.hpp>

int main() try {
  const tidemark::Worker worker;
  const size_t begin = 4 * static_cast<size_t>(tdm_get_rank());
  const tidemark::Tiling<2> tiling("grid", {{{5, 0, 5}, {12, begin, begin + 4, 1}}}, TDM_COMPACT);
  const auto depth = tiling.map_array<double>("depth");
  const auto copy = tiling.map_array<double>("copy");
  for (size_t column = begin; column < begin + 4; ++column) depth(3, column) = column;
  tidemark::wait_barrier();
  copy.copy_array(depth);
  if (copy(3, begin + 1) != begin + 1 || (begin != 0 && depth(3, begin - 1) != begin - 1)) return 2;
  if (depth.gather_cells({{{3, 4, 1}, {1, 12, 5}}}) != std::vector<double>{1, 6, 11}) return 3;
  if (begin == 0) std::puts("passed");
} catch (const tidemark::Error& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
