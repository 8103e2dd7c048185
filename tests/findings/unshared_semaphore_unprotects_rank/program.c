/* Each rank opens a POSIX semaphore. With the argument "unshared" it has its own and removes the
 * name, as Python's multiprocessing.Lock does. With "named" the name remains, and with "shared" all
 * ranks have opened one semaphore. The result has the semaphore's value. */
#include <fcntl.h>
#include <semaphore.h>
#include <string.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

int main(int argument_count, char** arguments) {
  const char* scenario = arguments[argument_count - 1];
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  pid_t* process_ids;
  tdm_map_region("process_ids", 4096, (void**)&process_ids);
  process_ids[rank] = getpid();
  tdm_wait_barrier();
  char name[64];
  snprintf(name, sizeof name, "/tidemark-test-%s-%d", scenario,
           process_ids[strcmp(scenario, "shared") == 0 ? 0 : rank]);
  sem_t* semaphore = sem_open(name, O_CREAT, 0600, 0);
  if (strcmp(scenario, "shared") == 0) tdm_wait_barrier();
  if (strcmp(scenario, "named") != 0) sem_unlink(name);
  for (int step = 0; step < 3; ++step) {
    if (rank == 1) sem_post(semaphore);
    tdm_wait_barrier();
  }
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  /* A later child shares the semaphore. */
  if (rank == 1 && fork() == 0) _exit(sem_post(semaphore));
  wait(NULL);
  int value = 0;
  sem_getvalue(semaphore, &value);
  sem_unlink(name);
  if (rank == 1) printf("result: %d %d\n", value, tdm_get_restart_count() != 0);
  return tdm_finalize_worker();
}
