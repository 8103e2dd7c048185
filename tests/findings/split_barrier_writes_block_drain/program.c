/* In each step the odd ranks pass 1,000 critical sections, which takes about 10 s. The even ranks
 * arrive at the split barrier at once. With the argument "writes", each rank writes inside it. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  long* counters;
  tdm_map_region("counters", 1 << 20, (void**)&counters);
  const int rank = tdm_get_rank();
  tdm_wait_barrier();
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    for (int index = 0; rank % 2 == 1 && index < 1000 && access("end", F_OK) != 0; ++index) {
      usleep(10000);
      tdm_acquire_lock(0);
      ++counters[0];
      tdm_release_lock(0);
      if (rank == 1 && index == 50) puts("READY"), fflush(stdout);
    }
    tdm_contribute_value(0, TDM_SUM, access("end", F_OK) == 0);
    tdm_arrive_at_barrier();
    if (argument_count > 1 && strcmp(arguments[1], "writes") == 0) ++counters[1024 * (rank + 1)];
    tdm_complete_barrier();
  }
  tdm_finalize_worker();
}
