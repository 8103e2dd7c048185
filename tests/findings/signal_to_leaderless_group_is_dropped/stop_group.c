#include <signal.h>
#include <sys/wait.h>

#include "rank_failure.h"

int main(void) {
  tdm_init_worker(0);
  wait_for_node_failure();
  if (tdm_get_rank() == 1) {
    FILE* output = popen("exec setsid sh -c 'sleep 1000 & echo $$'", "r");
    int group_id = 0;
    CHECK(output != NULL && fscanf(output, "%d", &group_id) == 1);
    CHECK(waitpid(group_id, NULL, 0) == group_id);
    const int result = killpg(group_id, SIGTERM);
    while (fgetc(output) != EOF) continue;
    pclose(output);
    printf("RESULT %d\n", result);
  }
  tdm_wait_barrier();
  tdm_finalize_worker();
}
