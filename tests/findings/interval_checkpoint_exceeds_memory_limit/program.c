/* Rank 1 runs a thread, changes one byte in each page of a region, and prints its progress.
   The argument is "printing" or "silent". */
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { kRegionSize = 180 << 20, kChunkSize = 4 << 20, kPageSize = 4096, kRankCount = 3 };

static void* return_argument(void* argument) { return argument; }

int main(int argument_count, char** arguments) {
  const int is_printing = strcmp(arguments[argument_count - 1], "printing") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  char* cells;
  tdm_map_region("cells", kRegionSize, (void**)&cells);
  for (long offset = 0; offset < kRegionSize / kRankCount; offset += kChunkSize) {
    memset(cells + rank * (kRegionSize / kRankCount) + offset, 1, kChunkSize);
    tdm_wait_barrier();
  }
  if (rank == 1) {
    pthread_t thread;
    pthread_create(&thread, NULL, return_argument, NULL);
    pthread_join(thread, NULL);
    for (long offset = 0; offset < kRegionSize; offset += kPageSize) {
      ++cells[offset];
      if (is_printing && offset == kRegionSize - 2 * kChunkSize) {
        puts("95% done");
        fflush(stdout);
      }
    }
  }
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
