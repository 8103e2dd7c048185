/* Maps 420 MiB, of which each rank uses 1 MiB. It ends when the file "end" exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { REGION_SIZE = 420 << 20, USED_CELL_COUNT = (1 << 20) / sizeof(long) };

int main(void) {
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  long* cells;
  if (tdm_map_region("cells", REGION_SIZE, (void**)&cells) != TDM_OK) return 3;
  cells += REGION_SIZE / sizeof(long) / tdm_get_worker_count() * rank;
  double is_last_step = 0;
  for (long step = 1; is_last_step <= 0; ++step) {
    for (size_t index = 0; index < USED_CELL_COUNT; ++index)
      if (++cells[index] != step) return 9;
    tdm_contribute_value(0, TDM_MAXIMUM, rank == 0 && access("end", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &is_last_step);
    usleep(50000);
  }
  return tdm_finalize_worker();
}
