/* Usage: program THREAD_COUNT
 * Each thread of rank 1 increments its own shared counter, with short sleeps, and counts the
 * increments privately too. The initial threads pass barriers until the file "stop" exists. Rank 0
 * then prints the number of counters that differ from their private counts. */
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { MAX_THREAD_COUNT = 512 };
static volatile uint64_t* shared_counts;
static uint64_t private_counts[MAX_THREAD_COUNT];
static atomic_bool is_stopping;

static void* run_thread(void* argument) {
  const size_t index = (size_t)argument;
  while (!is_stopping) {
    usleep(200 + 37 * index);
    shared_counts[index] += 1;
    private_counts[index] += 1;
  }
  return NULL;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const size_t thread_count = atol(argv[1]);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  void *grid, *counts;
  tdm_map_region("grid", (size_t)64 << 20, &grid);
  tdm_map_region("counts", sizeof private_counts, &counts);
  shared_counts = counts;
  pthread_t threads[MAX_THREAD_COUNT];
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 256 << 10);
  for (size_t index = 0; rank == 1 && index < thread_count; ++index)
    pthread_create(&threads[index], &attributes, run_thread, (void*)index);
  for (double should_stop = 0; should_stop <= 0;) {
    usleep(20000);
    if (rank == 0) {
      tdm_contribute_value(0, TDM_MAXIMUM, access("stop", F_OK) == 0);
      printf("STEP\n");
    }
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &should_stop);
  }
  is_stopping = 1;
  for (size_t index = 0; rank == 1 && index < thread_count; ++index)
    pthread_join(threads[index], NULL);
  if (rank == 1) tdm_broadcast_bytes(0, private_counts, sizeof private_counts);
  tdm_wait_barrier();
  tdm_get_broadcast(0, private_counts, sizeof private_counts);
  size_t wrong_count = 0;
  for (size_t index = 0; rank == 0 && index < thread_count; ++index) {
    if (shared_counts[index] == private_counts[index]) continue;
    ++wrong_count;
    printf("counter %zu is %lu after %lu increments\n", index, shared_counts[index],
           private_counts[index]);
  }
  if (rank == 0) printf("RESULT %zu wrong counters\n", wrong_count);
  tdm_finalize_worker();
}
