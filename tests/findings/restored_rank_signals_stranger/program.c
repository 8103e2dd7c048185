/* Usage: program PROCESS_ID. Once the file "stop" exists, rank 1 sends SIGTERM to that process. */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  for (double is_stopping = 0; is_stopping == 0; usleep(20000)) {
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &is_stopping);
  }
  if (tdm_get_rank() == 1) kill((pid_t)strtol(arguments[1], NULL, 10), SIGTERM);
  tdm_finalize_worker();
}
