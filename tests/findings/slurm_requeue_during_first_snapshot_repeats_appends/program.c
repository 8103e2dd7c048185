/* It has 96 MiB of shared memory. Rank 0 appends one line to `output` once the file `append`
 * exists, and the job ends once `continue` does. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void wait_for_file(const char* path) {
  if (tdm_get_rank() == 0 && (printf("waiting for %s\n", path) < 0 || fflush(stdout) != 0))
    _exit(3);
  for (double is_present = 0; is_present == 0; usleep(50000)) {
    tdm_contribute_value(0, TDM_SUM, tdm_get_rank() == 0 && access(path, F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_present);
  }
}

int main(void) {
  const size_t size = (size_t)96 << 20;
  void* grid = NULL;
  tdm_init_worker(0);
  if (tdm_map_region("grid", size, &grid) != TDM_OK) return 3;
  if (tdm_get_rank() == 0) {
    for (size_t index = 0; index < size / sizeof(size_t); ++index)
      ((size_t*)grid)[index] = index * 0x9e3779b97f4a7c15;
  }
  tdm_wait_barrier();
  wait_for_file("append");
  if (tdm_get_rank() == 0) {
    FILE* file = fopen("output", "a");
    if (file == NULL || fputs("row\n", file) < 0 || fclose(file) != 0) return 3;
  }
  wait_for_file("continue");
  tdm_finalize_worker();
}
