// Usage: program STRIDE_MEBIBYTES. In each round, every rank increments its own byte of ENTRY_COUNT
// pages at that stride. The ranks commit in turn, so their nodes must keep twins for the others.
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { WORKER_COUNT = 3, ENTRY_COUNT = 3900, ROUND_COUNT = 3 };

int main(int argument_count, char** arguments) {
  const size_t stride_bytes = (size_t)atol(arguments[1]) << 20;
  const size_t table_size = (size_t)330 << 30;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  char** tables;
  tdm_map_region("tables", WORKER_COUNT * sizeof *tables, (void**)&tables);
  tdm_map_heap(table_size + 4096);
  tdm_allocate_memory(table_size, (void**)&tables[rank]);
  tdm_wait_barrier();
  for (int round = 1; round <= ROUND_COUNT; ++round) {
    for (size_t index = 0; index < ENTRY_COUNT; ++index) {
      char* const entry = tables[index % WORKER_COUNT] + index / WORKER_COUNT * stride_bytes;
      if (++entry[rank] != round) return 9;
    }
    sleep(rank);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
