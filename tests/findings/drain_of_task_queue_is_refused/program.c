/* After one barrier, the ranks take tasks from a shared counter until the file "end" exists. A task
 * of rank 0 takes 3 s, and any other one 50 ms. With an argument, the barrier is omitted. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  (void)argv;
  tdm_init_worker(0);
  long* task_count;
  tdm_map_region("task_count", sizeof *task_count, (void**)&task_count);
  if (argc == 1) tdm_wait_barrier();
  const int rank = tdm_get_rank();
  long own_task_count = 0;
  for (; access("end", F_OK) != 0; ++own_task_count) {
    tdm_acquire_lock(0);
    ++*task_count;
    tdm_release_lock(0);
    if (rank == 0) puts("TASK"), fflush(stdout);
    usleep(rank == 0 ? 3000000 : 50000);
  }
  tdm_contribute_value(0, TDM_SUM, (double)own_task_count);
  tdm_wait_barrier();
  double total;
  tdm_get_reduction(0, TDM_SUM, &total);
  if (total != (double)*task_count) return 10;
  return tdm_finalize_worker();
}
