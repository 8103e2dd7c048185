// Each step has two new regions. The first is mapped inside the preceding split barrier, unless the
// program has an argument.
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static long* map_step_region(const char* prefix, long step) {
  char name[64];
  void* address;
  sprintf(name, "%s-%ld", prefix, step);
  tdm_map_region(name, 4096, &address);
  return address;
}

int main(int argc, char** argv) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long total = 0;
  for (long step = 1; step <= 100; ++step) {
    tdm_arrive_at_barrier();
    usleep(40000);
    long* depths = argc == 1 ? map_step_region("depths", step) : NULL;
    tdm_complete_barrier();
    if (depths == NULL) depths = map_step_region("depths", step);
    long* speeds = map_step_region("speeds", step);
    depths[rank] = step;
    speeds[rank] = -1000000;
    total += depths[rank];
    if (rank == 0 && step == 10) puts("step 10"), fflush(stdout);
  }
  printf("total %ld\n", total);
  return tdm_finalize_worker();
}
