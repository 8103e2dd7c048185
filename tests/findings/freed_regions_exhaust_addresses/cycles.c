/* Usage: cycles CYCLE_COUNT */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  for (int cycle = 1; cycle <= atoi(arguments[1]); ++cycle) {
    char* bytes;
    tdm_map_region("scratch", 16UL << 30, (void**)&bytes);
    bytes[0] = 1;
    tdm_free_region("scratch");
    tdm_wait_barrier();
    printf("cycle %d\n", cycle);
  }
  tdm_finalize_worker();
}
