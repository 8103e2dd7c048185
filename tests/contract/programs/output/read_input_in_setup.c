// Rank 0 reads a byte from its standard input before tdm_init_worker.
#include "feature.h"

int main(void) {
  const int byte = getchar();
  reach_crash_point("setup");
  tdm_init_worker(TDM_RESTARTABLE);
  printf("rank %d has read %d\n", tdm_get_rank(), byte);
  fflush(stdout);
  reach_crash_point("finish");
  tdm_finalize_worker();
  return 0;
}
