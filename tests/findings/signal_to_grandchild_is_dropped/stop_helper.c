#include <signal.h>

#include "rank_failure.h"

int main(void) {
  tdm_init_worker(0);
  wait_for_node_failure();
  if (tdm_get_rank() == 1) {
    FILE* output = popen("sleep 1000 & echo $!; wait", "r");
    int process_id = 0;
    CHECK(output != NULL && fscanf(output, "%d", &process_id) == 1);
    const int result = kill(process_id, SIGTERM);
    CHECK(pclose(output) != -1);
    printf("RESULT %d\n", result);
  }
  tdm_wait_barrier();
  tdm_finalize_worker();
}
