/* Usage: program READER_COUNT. In each step, rank 0 rewrites its part of a grid in two commits, and
 * after a barrier the first READER_COUNT ranks read that part. */
#include <stdint.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

enum { kCellsPerRank = (12 << 20) / sizeof(uint64_t), kStepCount = 4 };

static uint64_t compute_cell(uint64_t index, int version) {
  const uint64_t product = (index * 1000 + version) * 0x9e3779b97f4a7c15;
  return (product ^ product >> 29) * 0xd6e8feb86659fd93;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int is_reader = rank < atoi(argv[1]);
  uint64_t* cells;
  tdm_map_region("grid", sizeof *cells * kCellsPerRank * tdm_get_worker_count(), (void**)&cells);
  for (int step = 0; step < kStepCount; ++step) {
    for (int version = 2 * step; rank == 0 && version <= 2 * step + 1; ++version) {
      tdm_acquire_lock(0);
      for (int index = 0; index < kCellsPerRank; ++index)
        cells[index] = compute_cell(index, version);
      tdm_release_lock(0);
    }
    tdm_wait_barrier();
    for (int index = 0; is_reader && index < kCellsPerRank; ++index) {
      if (cells[index] != compute_cell(index, 2 * step + 1)) return 3;
    }
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  return 0;
}
