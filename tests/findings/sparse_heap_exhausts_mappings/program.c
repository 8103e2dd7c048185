// Usage: program STRIDE_MEBIBYTES. Increments ENTRY_COUNT bytes at that stride, in a permuted
// order.
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

enum { ENTRY_COUNT = 16000, INDEX_MULTIPLIER = 1931, ENTRIES_PER_COMMIT = 1000 };

int main(int argument_count, char** arguments) {
  const size_t stride_bytes = (size_t)atol(arguments[1]) << 20;
  const size_t table_size = (size_t)1000 << 30;
  tdm_init_worker(0);
  tdm_map_heap(table_size + 4096);
  char* table;
  tdm_allocate_memory(table_size, (void**)&table);
  for (size_t index = 1; index <= ENTRY_COUNT; ++index) {
    ++table[index * INDEX_MULTIPLIER % ENTRY_COUNT * stride_bytes];
    if (index % ENTRIES_PER_COMMIT != 0) continue;
    tdm_wait_barrier();
    fprintf(stderr, "%zu entries\n", index);
  }
  tdm_finalize_worker();
}
