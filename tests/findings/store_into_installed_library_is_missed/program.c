/* Rank 1 maps an installed library, and reads it after another process has changed it: once before
   its node's failure, and once after. */
#include <fcntl.h>
#include <sys/mman.h>

#include "rank_failure.h"

/* A subprocess makes the next commit take a checkpoint. */
static void take_checkpoint(void) {
  CHECK(system("true") == 0);
  tdm_wait_barrier();
}

int main(void) {
  const int descriptor = open("/opt/libtable.so", O_RDONLY);
  const volatile char* table = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, descriptor, 0);
  CHECK(table != MAP_FAILED && close(descriptor) == 0 && table[0] == '1');
  tdm_init_worker(0);
  take_checkpoint();
  take_checkpoint();
  CHECK(close(creat("request", 0644)) == 0);
  while (access("response", F_OK) != 0) usleep(20000);
  const char earlier_value = table[0];
  take_checkpoint();
  wait_for_node_failure();
  if (is_rank_one()) printf("RESULT %c%c\n", earlier_value, table[0]);
  tdm_finalize_worker();
}
