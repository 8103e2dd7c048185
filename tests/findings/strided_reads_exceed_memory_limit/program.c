// Usage: program INDEX_MULTIPLIER. Reads entry (index * INDEX_MULTIPLIER) % ENTRY_COUNT for each
// index.
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

enum { ENTRY_COUNT = 5003, STRIDE_BYTES = 16 << 20 };

static long measure_anonymous_mebibytes(void) {
  FILE* file = fopen("/proc/self/status", "r");
  long size_kibibytes = 0;
  for (char line[200]; fgets(line, sizeof line, file);)
    sscanf(line, "RssAnon: %ld", &size_kibibytes);
  fclose(file);
  return size_kibibytes >> 10;
}

int main(int argument_count, char** arguments) {
  const size_t index_multiplier = atol(arguments[1]);
  tdm_init_worker(0);
  const size_t table_size = (size_t)ENTRY_COUNT * STRIDE_BYTES;
  tdm_map_heap(table_size + 4096);
  if (tdm_get_rank() == 0) {
    char* table;
    tdm_allocate_memory(table_size, (void**)&table);
    for (size_t index = 0; index < ENTRY_COUNT; ++index) {
      if (table[index * index_multiplier % ENTRY_COUNT * STRIDE_BYTES] != 0) return 3;
    }
    printf("anonymous MiB: %ld\n", measure_anonymous_mebibytes());
  }
  tdm_finalize_worker();
}
