/* Maps 320 MiB, or 64 MiB if that is refused. Each rank fills its part, and commits each MiB. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>

int main(void) {
  if (tdm_init_worker(TDM_RETURN_ERRORS) != TDM_OK) return 2;
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  char* grid;
  size_t size_mib = 320;
  tdm_status status = tdm_map_region("fine grid", size_mib << 20, (void**)&grid);
  if (status == TDM_ERROR_OUT_OF_MEMORY) {
    size_mib = 64;
    status = tdm_map_region("coarse grid", size_mib << 20, (void**)&grid);
  }
  if (status != TDM_OK) return 2;
  printf("mapped %zu MiB\n", size_mib), fflush(stdout);
  const size_t part_mib = size_mib / worker_count;
  for (size_t index = rank * part_mib; index < (rank + 1) * part_mib; ++index) {
    tdm_acquire_lock(rank);
    memset(grid + (index << 20), 1, 1 << 20);
    tdm_release_lock(rank);
  }
  return tdm_finalize_worker();
}
