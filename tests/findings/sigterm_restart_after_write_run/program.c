/* Rank 1 logs the begin and the end of a step. The ranks then agree whether to stop. */
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static volatile sig_atomic_t is_stopping;

static void handle_termination(int signal_number) { is_stopping = signal_number != 0; }

static void write_line(int descriptor, const char* line) {
  if (write(descriptor, line, strlen(line)) < 0) abort();
}

int main(void) {
  signal(SIGTERM, handle_termination);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_wait_barrier();
  if (rank == 1) {
    const int descriptor = open("steps.log", O_WRONLY | O_CREAT, 0600);
    /* An event, like a thread that has run: the next commit takes a checkpoint. */
    alarm(0);
    puts("ready"), fflush(stdout);
    write_line(descriptor, "the step begins\n");
    sleep(5);
    write_line(descriptor, is_stopping ? "stopping after this step\n" : "the step ends\n");
  }
  tdm_contribute_value(0, TDM_SUM, is_stopping);
  tdm_wait_barrier();
  double signal_count;
  tdm_get_reduction(0, TDM_SUM, &signal_count);
  if (rank == 1) printf("result: %g\n", signal_count);
  return tdm_finalize_worker();
}
