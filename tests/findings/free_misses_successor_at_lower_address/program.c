/* Inside the split barrier that frees "scratch", the rank maps and frees its successor.
 * Usage: program ARENA_GIB */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static long* map_cell(const char* name) {
  void* address;
  tdm_map_region(name, sizeof(long), &address);
  return address;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  tdm_init_worker(0);
  map_cell("gap");
  long* const first_cell = map_cell("scratch");
  tdm_map_heap((size_t)atoi(argv[1]) << 30);
  tdm_free_region("gap");
  tdm_wait_barrier();
  tdm_wait_barrier();

  tdm_free_region("scratch");
  tdm_arrive_at_barrier();
  long* cell;
  while ((cell = map_cell("scratch")) == first_cell) usleep(1000);
  tdm_free_region("scratch");
  tdm_complete_barrier();
  *cell = 1;
  tdm_wait_barrier();
  printf("successor is %s\nvalue %ld\n", cell < first_cell ? "lower" : "higher",
         *map_cell("scratch"));
  tdm_finalize_worker();
}
