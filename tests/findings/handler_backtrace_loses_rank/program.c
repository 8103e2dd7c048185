/* A handler of SIGUSR1 prints the stack of rank 1, which waits in a barrier. With the argument
 * "unwind", it first prints the addresses from _Unwind_Backtrace(). */
#include <execinfo.h>
#include <signal.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unwind.h>

#include "scenarios.h"

static void* frames[64];
static int uses_unwinder;

static _Unwind_Reason_Code print_frame(struct _Unwind_Context* context, void* stream) {
  fprintf(stream, "%lx\n", (unsigned long)_Unwind_GetIP(context));
  return _URC_NO_REASON;
}

static void print_stack(int signal_number) {
  if (uses_unwinder) _Unwind_Backtrace(print_frame, stderr);
  if (signal_number == SIGUSR1) backtrace_symbols_fd(frames, backtrace(frames, 64), STDERR_FILENO);
}

int main(int argument_count, char** arguments) {
  uses_unwinder = strcmp(arguments[argument_count - 1], "unwind") == 0;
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
