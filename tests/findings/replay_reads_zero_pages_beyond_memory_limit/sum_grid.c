#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { CELL_COUNT = 180 << 17 };

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* grid;
  tdm_map_region("grid", sizeof(long) * CELL_COUNT, (void**)&grid);
  grid[(long)rank * (CELL_COUNT / tdm_get_worker_count())] = 1;
  tdm_wait_barrier();
  long sum = 0;
  if (rank == 1) {
    for (long index = 0; index < CELL_COUNT; ++index) sum += grid[index];
    for (volatile long iteration = 0; iteration < 1000000000; ++iteration) {
    } /* Private work. */
  }
  tdm_wait_barrier();
  if (rank == 1) {
    printf("process %d\n", getpid());
    sleep(2);
  }
  tdm_wait_barrier();
  if (rank == 1) printf("sum %ld\n", sum);
  tdm_finalize_worker();
}
