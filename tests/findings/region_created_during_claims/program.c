/* Usage: program START_FILE. Each rank maps a region of its own, writes it and waits at a barrier.
   The last rank does so only once START_FILE exists, and writes one word per 512 KiB, up to the
   last eighth of its region. After the barrier, every rank checks those words. */
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { REGION_BYTES = 4 << 20, WORD_STRIDE = (512 << 10) / 8, WORD_COUNT = 7 };

static uint64_t* map_part(int rank) {
  char name[32];
  void* address;
  snprintf(name, sizeof name, "part-%d", rank);
  tdm_map_region(name, REGION_BYTES, &address);
  return address;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), last_rank = tdm_get_worker_count() - 1;
  tdm_wait_barrier();
  if (rank != last_rank) {
    memset(map_part(rank), 1, REGION_BYTES);
    printf("rank %d arrives\n", rank);
  } else {
    while (access(arguments[1], F_OK) != 0) usleep(5000);
    uint64_t* part = map_part(rank);
    for (int index = 0; index < WORD_COUNT; ++index) part[index * WORD_STRIDE] = 1000 + index;
  }
  tdm_wait_barrier();
  const uint64_t* part = map_part(last_rank);
  for (int index = 0; index < WORD_COUNT; ++index) {
    if (part[index * WORD_STRIDE] == 1000u + index) continue;
    printf("MISMATCH: rank %d reads %lu instead of %d\n", rank,
           (unsigned long)part[index * WORD_STRIDE], 1000 + index);
  }
  tdm_finalize_worker();
  if (rank == 0) printf("finished\n");
  return 0;
}
