/* A handler of SIGUSR1 prints the stack of rank 1, which waits in a barrier. */
#include <execinfo.h>
#include <signal.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static void* frames[64];

static void print_stack(int signal_number) {
  if (signal_number == SIGUSR1) backtrace_symbols_fd(frames, backtrace(frames, 64), STDERR_FILENO);
}

int main(void) {
  /* The first call loads the unwinder. */
  backtrace(frames, 1);
  signal(SIGUSR1, print_stack);
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) wait_for_script(1);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) puts("result: 1");
  return tdm_finalize_worker();
}
