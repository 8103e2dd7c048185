/* In each step, four threads of rank 1 take tasks from a queue under a mutex, and append the
 * results to a shared list in the order of completion. Rank 0 then checks the sum of the list. The
 * first step begins with 3 s of serial work on rank 1, and each later one with 2 s on rank 0. */
#include <pthread.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { THREAD_COUNT = 4, TASK_COUNT = 256, STEP_COUNT = 3 };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static uint64_t (*results)[TASK_COUNT];
static uint64_t step, next_task, result_count;

static uint64_t compute_result(uint64_t task) {
  uint64_t value = step * TASK_COUNT + task;
  for (int round = 0; round < 100000; ++round) value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
  return value;
}

static void* run_thread(void* argument) {
  pthread_mutex_lock(&mutex);
  while (next_task < TASK_COUNT) {
    const uint64_t task = next_task++;
    pthread_mutex_unlock(&mutex);
    const uint64_t result = compute_result(task);
    pthread_mutex_lock(&mutex);
    results[step][result_count++] = result;
  }
  pthread_mutex_unlock(&mutex);
  return argument;
}

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_map_region("results", STEP_COUNT * sizeof *results, (void**)&results);
  if (rank == 1) {
    printf("STARTED\n");
    sleep(3);
  }
  int wrong_count = 0;
  for (; step < STEP_COUNT; ++step) {
    if (rank == 1) {
      pthread_t threads[THREAD_COUNT];
      next_task = result_count = 0;
      for (int index = 0; index < THREAD_COUNT; ++index)
        pthread_create(&threads[index], NULL, run_thread, NULL);
      for (int index = 0; index < THREAD_COUNT; ++index) pthread_join(threads[index], NULL);
    }
    tdm_wait_barrier();
    if (rank != 0) continue;
    uint64_t difference = 0;
    for (int task = 0; task < TASK_COUNT; ++task)
      difference += results[step][task] - compute_result(task);
    wrong_count += difference != 0;
    printf("STEP\n");
    sleep(2);
  }
  if (rank == 0) printf("RESULT %d wrong steps\n", wrong_count);
  tdm_finalize_worker();
}
