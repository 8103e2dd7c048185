/* Usage: program ARENA_SIZE. Rank 1 allocates 2 MiB, and stores the time there under a lock. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

static void wait_for_failure(const char* name) {
  printf("READY %s\n", name);
  while (access(name, F_OK) != 0) usleep(20000);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_map_heap(strtoul(arguments[1], NULL, 10));
  if (rank == 0) tdm_acquire_lock(0);
  tdm_wait_barrier();
  if (rank == 0) {
    wait_for_failure("first");
    tdm_release_lock(0);
  } else if (rank == 1) {
    void* block = NULL;
    tdm_allocate_memory(2 << 20, &block);
    tdm_acquire_lock(0);
    clock_gettime(CLOCK_REALTIME, block);
    tdm_release_lock(0);
    wait_for_failure("second");
  }
  tdm_wait_barrier();
  if (rank == 0) puts("RESULT done");
  tdm_finalize_worker();
  return 0;
}
