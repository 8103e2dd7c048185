/* Usage: program cyclic|contiguous. Each rank updates a quarter of the rows of a grid of 256 MiB in
 * every step, and commits after each 2 MiB. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { kRowSize = 65536, kRowCount = 4096, kRowsPerCommit = 32, kStepCount = 60 };

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const int is_cyclic = strcmp(argv[1], "cyclic") == 0;
  tdm_init_worker(0);
  const long rank = tdm_get_rank();
  const long rank_count = tdm_get_worker_count();
  const long own_row_count = kRowCount / rank_count;
  char(*rows)[kRowSize];
  tdm_map_region("grid", kRowCount * sizeof *rows, (void**)&rows);
  for (int step = 1; step <= kStepCount; ++step) {
    for (long index = 0; index < own_row_count; ++index) {
      char* row = rows[is_cyclic ? index * rank_count + rank : rank * own_row_count + index];
      for (int offset = 0; offset < kRowSize; offset += 4096) memset(row + offset, step, 512);
      if ((index + 1) % kRowsPerCommit != 0) continue;
      tdm_acquire_lock(rank);
      tdm_release_lock(rank);
    }
    tdm_wait_barrier();
    if (rank == 0) printf("step %d\n", step);
  }
  tdm_finalize_worker();
  return 0;
}
