/* Each step takes a lock. With an argument, a second thread runs, which makes each release take a
 * commit checkpoint. */
#include <pthread.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void* count_ticks(void* tick_count) {
  for (;; ++*(volatile long*)tick_count) usleep(1000);
}

int main(int argc, char** argv) {
  static long tick_count;
  long* counter;
  pthread_t thread;
  tdm_init_worker(0);
  tdm_map_region("counter", sizeof(long), (void**)&counter);
  if (argc > 1) pthread_create(&thread, NULL, count_ticks, &tick_count);
  for (;;) {
    tdm_acquire_lock(0);
    ++*counter;
    usleep(3000);
    tdm_release_lock(0);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) dprintf(STDOUT_FILENO, "step\n");
  }
}
