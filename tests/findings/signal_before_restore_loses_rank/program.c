#include <signal.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static volatile sig_atomic_t has_signal;

static void note_signal(int signal_number) { has_signal = signal_number != 0; }

int main(void) {
  signal(SIGUSR1, note_signal);
  tdm_init_worker(0);
  tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) printf("result: %d\n", has_signal);
  return tdm_finalize_worker();
}
