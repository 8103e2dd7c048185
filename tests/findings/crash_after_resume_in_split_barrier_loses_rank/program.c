// Rank 2 prints and writes shared memory inside each split barrier. With an argument, the others
// arrive first. Once the file `resumed` exists, rank 2 prints after the barrier and waits.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), is_late = (rank == 2) == (argument_count > 1);
  long *cells, step_count = 0;
  tdm_map_region("cells", 4096, (void**)&cells);
  for (double is_resumed = 0; is_resumed == 0; tdm_get_reduction(0, TDM_MAXIMUM, &is_resumed)) {
    if (is_late) usleep(300000);
    tdm_contribute_value(0, TDM_MAXIMUM, access("resumed", F_OK) == 0);
    tdm_arrive_at_barrier();
    if (++cells[rank] != ++step_count) return 3;
    if (argument_count > 1) usleep(300000);
    if (rank == 2) puts("inside");
    tdm_complete_barrier();
    if (rank == 2 && access("resumed", F_OK) == 0) {
      puts("waiting");
      while (access("continue", F_OK) != 0) usleep(20000);
    }
  }
  if (rank == 2) printf("%ld steps\n", step_count);
  return tdm_finalize_worker();
}
