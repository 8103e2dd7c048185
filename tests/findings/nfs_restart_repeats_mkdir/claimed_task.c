/* Usage: claimed_task probe|direct
 * The last rank claims a task by creating its directory, and computes it if that succeeds. With
 * "probe", each rank first tests whether that directory exists. */
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (strcmp(arguments[1], "probe") == 0 && access("tasks/1", F_OK) == 0) return 3;
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) printf("STEP 1\n"), fflush(stdout);
  tdm_wait_barrier();
  sleep(4);
  int task_count = 0;
  if (tdm_get_rank() + 1 == tdm_get_worker_count()) {
    if (mkdir("tasks/1", 0777) == 0) {
      ++task_count;
    } else if (errno != EEXIST) {
      return 3;
    }
  }
  tdm_contribute_value(0, TDM_SUM, task_count);
  tdm_wait_barrier();
  double total = 0;
  tdm_get_reduction(0, TDM_SUM, &total);
  if (tdm_get_rank() == 0) printf("result %.0f\n", total);
  tdm_finalize_worker();
}
