/* Usage: program READER_COUNT. Rank 0 writes its part of a grid once, and after a barrier the first
 * READER_COUNT ranks read that part. */
#include <stdint.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

enum { kCellsPerRank = (8 << 20) / sizeof(int32_t), kCellsPerPage = 1024 };

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int is_reader = rank < atoi(argv[1]);
  int32_t* cells;
  tdm_map_region("grid", sizeof *cells * kCellsPerRank * tdm_get_worker_count(), (void**)&cells);
  for (int index = 0; rank == 0 && index < kCellsPerRank; ++index) cells[index] = mrand48() | 1;
  tdm_wait_barrier();
  for (int index = 0; is_reader && index < kCellsPerRank; index += kCellsPerPage) {
    if (cells[index] == 0) return 3;
  }
  tdm_finalize_worker();
  return 0;
}
