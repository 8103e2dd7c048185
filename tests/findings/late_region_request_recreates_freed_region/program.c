/* A race-free program for 8 ranks. In steps 5 to 8, ranks 3 and 4 update alternate runs of 5 pages
   in the part of "grid" that is homed at rank 6, so node 6 proposes many moves at barrier 8. In
   step 8, ranks 6 and 1 map "scratch", and rank 1 frees it. In step 10, every rank maps "scratch"
   with another size. Files in the working directory only delay the ranks. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { PAGE_SIZE = 4096, PART_PAGE_COUNT = 8192 };

static void wait_for_file(const char* path) {
  while (access(path, F_OK) != 0) usleep(2000);
}

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  char* grid;
  void* scratch;
  tdm_map_region("grid", 8UL * PART_PAGE_COUNT * PAGE_SIZE, (void**)&grid);
  for (int step = 1; step <= 10; ++step) {
    if (step >= 5 && step <= 8 && (rank == 3 || rank == 4)) {
      for (size_t page = 0; page < PART_PAGE_COUNT; ++page) {
        if (3 + page / 5 % 2 == (size_t)rank) grid[(6 * PART_PAGE_COUNT + page) * PAGE_SIZE] = step;
      }
    }
    if (step == 8 && (rank == 1 || rank == 6)) {
      wait_for_file("start");
      if (rank == 1) usleep(30000);
      tdm_map_region("scratch", 1000, &scratch);
      if (rank == 1) tdm_free_region("scratch");
    }
    if (step == 10) {
      wait_for_file("continue");
      tdm_map_region("scratch", 2000, &scratch);
    }
    tdm_arrive_at_barrier();
    if (step == 8 && (rank == 3 || rank == 4)) printf("rank %d has arrived\n", rank);
    tdm_complete_barrier();
  }
  if (rank == 0) puts("finished");
  return tdm_finalize_worker();
}
