/* After finalizing, rank 0 writes two lines, the second once the file "continue" exists. */
#include <signal.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void exit_on_signal(int signal_number) {
  (void)signal_number;
  _exit(0);
}

int main(void) {
  signal(SIGTERM, exit_on_signal);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_wait_barrier();
  tdm_finalize_worker();
  if (rank != 0) return 0;
  FILE* file = fopen("result", "w");
  if (file == NULL) return 2;
  fputs("first\n", file);
  fflush(file);
  while (access("continue", F_OK) != 0) usleep(20000);
  fputs("second\n", file);
  return fclose(file) == 0 ? 0 : 2;
}
