// Ranks 1 to 3 use /media/input by its path, a descriptor and a mapping. Rank 4 prints, and the
// others do neither. All run until /mnt/stop exists.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  const int rank = atoi(getenv("TIDEMARK_RANK"));
  const int descriptor = open("/media/input", O_RDONLY);
  if (rank == 3 && mmap(NULL, 1, PROT_READ, MAP_PRIVATE, descriptor, 0) == MAP_FAILED) return 2;
  if (rank != 2) close(descriptor);
  if (tdm_init_worker(0) != TDM_OK) return 2;
  if (rank == 4) dprintf(STDOUT_FILENO, "rank 4 has started\n");
  for (double should_stop = 0; should_stop <= 0; tdm_get_reduction(0, TDM_MAXIMUM, &should_stop)) {
    char byte = 0;
    if (rank == 1) close(open("/media/input", O_RDONLY));
    if (rank == 2 && pread(descriptor, &byte, 1, 0) != 1) return 2;
    usleep(20000);
    tdm_contribute_value(0, TDM_MAXIMUM, access("/mnt/stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  return tdm_finalize_worker() != TDM_OK;
}
