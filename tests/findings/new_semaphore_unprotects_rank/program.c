/* Rank 1 creates a semaphore, and waits for the script in the same interval. With the argument
 * "private" it unlinks the semaphore at once, with "named" at its end, and with "shared" after rank
 * 0 has opened it. The result has the semaphore's value. */
#include <errno.h>
#include <fcntl.h>
#include <semaphore.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  const char* scenario = arguments[argument_count - 1];
  const int is_shared = strcmp(scenario, "shared") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  pid_t* process_ids;
  tdm_map_region("process_ids", 4096, (void**)&process_ids);
  process_ids[rank] = getpid();
  tdm_wait_barrier();
  char name[64];
  snprintf(name, sizeof name, "/tidemark-test-new-%s-%d", scenario, process_ids[1]);
  sem_t* semaphore = SEM_FAILED;
  if (rank == 0 && is_shared) {
    while ((semaphore = sem_open(name, 0)) == SEM_FAILED) usleep(10000);
    sem_post(semaphore);
  }
  if (rank == 1) {
    /* A replay also repeats a failure. */
    if (sem_open(name, O_CREAT | O_EXCL, 0600, ~0U) != SEM_FAILED || errno != EINVAL) return 1;
    semaphore = sem_open(name, O_CREAT | O_EXCL, 0600, is_shared ? 0 : 7);
    if (is_shared) sem_wait(semaphore);
    if (strcmp(scenario, "named") != 0 && sem_unlink(name) != 0) return 1;
    for (int count = 0; count < (is_shared ? 8 : 1); ++count) sem_post(semaphore);
  }
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  if (rank == 1) {
    int value = 0;
    sem_getvalue(semaphore, &value);
    if (sem_close(semaphore) != 0 || (sem_unlink(name) == 0) != (strcmp(scenario, "named") == 0))
      return 1;
    printf("result: %d %d\n", value, tdm_get_restart_count() != 0);
  }
  return tdm_finalize_worker();
}
