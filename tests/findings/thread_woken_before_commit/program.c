/* Usage: program before|after free|bound. Each rank adds to its own strip in every step. In step 20
 * it asks its idle loader thread to read the file "forcing", immediately before or after the
 * barrier, and uses the value in step 22. The thread never accesses shared memory, and the result
 * does not depend on its timing. With "bound", the rank has one core and the loader does not
 * preempt it, as on a node with a rank on every core. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStripWordCount = 1 << 20, kRequestStep = 20, kStepCount = 24 };

static sem_t request, completion;
static unsigned long forcing;

static void* load_forcing(void* unused) {
  while (sem_wait(&request) != 0) continue;
  FILE* file = fopen("forcing", "r");
  if (file == NULL || fscanf(file, "%lu", &forcing) != 1) abort();
  fclose(file);
  sem_post(&completion);
  return unused;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const int requests_before_barrier = strcmp(arguments[1], "before") == 0;
  setvbuf(stdout, NULL, _IOLBF, 0);
  sem_init(&request, 0, 0);
  sem_init(&completion, 0, 0);
  const int is_bound = strcmp(arguments[2], "bound") == 0;
  if (is_bound) {
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(sched_getcpu(), &cores);
    sched_setaffinity(0, sizeof cores, &cores);
  }
  pthread_t loader;
  pthread_create(&loader, NULL, load_forcing, NULL);
  if (is_bound) pthread_setschedparam(loader, SCHED_BATCH, &(struct sched_param){0});
  usleep(100000);
  tdm_init_worker(0);
  const size_t rank = (size_t)tdm_get_rank(), rank_count = (size_t)tdm_get_worker_count();
  uint64_t* grid = NULL;
  tdm_map_region("grid", rank_count * kStripWordCount * sizeof *grid, (void**)&grid);
  uint64_t expected = 0;
  for (int step = 1; step <= kStepCount; ++step) {
    /* The audits finish during step 8, and the node is killed during step 21. */
    if (step == 8) sleep(2);
    if (step == kRequestStep + 1) {
      if (rank == 0) puts("ready");
      while (access("continue", F_OK) != 0) usleep(20000);
    }
    if (step == kRequestStep + 2) {
      while (sem_wait(&completion) != 0) continue;
    }
    const uint64_t increment = step >= kRequestStep + 2 ? forcing : 1;
    expected += increment;
    for (size_t index = 0; index < kStripWordCount; ++index)
      grid[rank * kStripWordCount + index] += increment;
    if (step == kRequestStep && requests_before_barrier) sem_post(&request);
    tdm_wait_barrier();
    if (step == kRequestStep && !requests_before_barrier) sem_post(&request);
  }
  if (rank == 0) {
    size_t mismatch_count = 0;
    for (size_t index = 0; index < rank_count * kStripWordCount; ++index)
      mismatch_count += grid[index] != expected;
    printf("%zu wrong words\n", mismatch_count);
  }
  tdm_finalize_worker();
  return 0;
}
