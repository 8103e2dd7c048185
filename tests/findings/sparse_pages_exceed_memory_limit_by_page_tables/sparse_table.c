#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { ENTRY_COUNT = 7000, ENTRIES_PER_COMMIT = 100 };

int main(int argument_count, char** arguments) {
  const size_t stride_bytes = atol(arguments[1]);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  char** table;
  tdm_map_region("table", sizeof *table, (void**)&table);
  tdm_map_heap((size_t)16 << 30);
  if (rank == 0) tdm_allocate_memory((size_t)15 << 30, (void**)table);
  for (size_t first = 0; rank == 0 && first < ENTRY_COUNT; first += ENTRIES_PER_COMMIT) {
    tdm_acquire_lock(0);
    for (size_t index = first; index < first + ENTRIES_PER_COMMIT; ++index)
      (*table)[index * stride_bytes] = 1;
    tdm_release_lock(0);
  }
  tdm_wait_barrier();
  for (size_t index = 0; rank == 1 && index < ENTRY_COUNT; ++index) {
    if ((*table)[index * stride_bytes] != 1) return 3;
  }
  tdm_wait_barrier();
  if (rank == 0) puts("measure");
  sleep(8);
  tdm_finalize_worker();
}
