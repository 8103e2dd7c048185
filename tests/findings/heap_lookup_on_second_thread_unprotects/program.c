/* A second thread of rank 1 passes barriers until the file "stop" exists. It first frees a block of
 * the overflow area, unless argv[1] is "control". */
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void* run_steps(void* block) {
  tdm_free_memory(block);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    fputs("READY\n", stderr);
    while (access("stop", F_OK) != 0) usleep(50000);
  }
  tdm_wait_barrier();
  return NULL;
}

int main(int argc, char** argv) {
  const int is_control = argc > 1 && strcmp(argv[1], "control") == 0;
  tdm_init_worker(0);
  void** block;
  tdm_map_region("block", sizeof *block, (void**)&block);
  tdm_map_heap(4 << 20);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) tdm_allocate_memory(6 << 20, block);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    pthread_t thread;
    pthread_create(&thread, NULL, run_steps, is_control ? NULL : *block);
    pthread_join(thread, NULL);
    printf("restart count %d\n", tdm_get_restart_count());
  } else {
    run_steps(NULL);
  }
  return tdm_finalize_worker();
}
