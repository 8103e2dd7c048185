/* Maps a heap with arenas of 1 MiB. With an argument it runs barriers; otherwise rank 0 allocates 6
 * MB. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  (void)arguments;
  tdm_init_worker(TDM_RESTARTABLE | TDM_ANY_WORKER_COUNT);
  tdm_map_heap(1 << 20);
  if (argument_count > 1) {
    puts("starting");
    for (;;) usleep(50000), tdm_wait_barrier();
  }
  void* address;
  for (int index = 0; index < 60 && tdm_get_rank() == 0; ++index)
    tdm_allocate_memory(100000, &address);
  tdm_finalize_worker();
}
