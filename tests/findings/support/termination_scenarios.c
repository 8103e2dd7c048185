/* Rank 1 gets SIGTERM, whose handler sets a flag. The words in the argument select the rest:
 *   print:  the handler prints a message.
 *   write:  the handler writes to a file.
 *   rename: the handler renames that file.
 *   exit:   the handler exits.
 *   agree:  the ranks agree on the flag, and finalize. Otherwise the rank exits at its step's end.
 *   event:  each commit has a checkpoint.
 *   flock, chmod:  the signal interrupts that call.
 *   double, long:  a step has 2 or 8 barriers. */
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kStepCount = 10 };

static volatile sig_atomic_t is_stopping;
static const char* scenario;
static int descriptor;

static int has_word(const char* word) { return strstr(scenario, word) != NULL; }

static void handle_termination(int signal_number) {
  if (has_word("print") && write(STDOUT_FILENO, "terminating\n", 12) != 12) abort();
  if (has_word("write") && write(descriptor, "terminating\n", 12) != 12) abort();
  if (has_word("rename") && rename("messages.txt", "final.txt") != 0) abort();
  if (has_word("exit")) _exit(1);
  is_stopping = signal_number;
}

static void wait_in_logged_call(void) {
  if (has_word("flock") && flock(open("../held.lock", O_RDONLY), LOCK_EX) != 0) abort();
  while (has_word("chmod") && chmod(getenv("CONTINUE_PATH"), 0600) != 0) continue;
}

/* Like wait_for_script(), but the signal interrupts no other logged call. */
static void wait_for_signal(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  if (tdm_get_rank() == 1) puts("ready"), wait_in_logged_call();
  for (int is_finished = 0; !is_finished; usleep(10000)) {
    sigprocmask(SIG_BLOCK, &signals, NULL);
    is_finished = access(getenv("CONTINUE_PATH"), F_OK) == 0;
    sigprocmask(SIG_UNBLOCK, &signals, NULL);
  }
}

int main(int argument_count, char** arguments) {
  scenario = arguments[argument_count - 1];
  const int barrier_count = has_word("long") ? 8 : has_word("double") ? 2 : 1;
  descriptor = open("messages.txt", O_WRONLY | O_CREAT, 0600);
  signal(SIGTERM, handle_termination);
  tdm_init_worker(0);
  tdm_wait_barrier();
  wait_for_signal();
  double signal_number = 0;
  for (int step = 0; step < kStepCount && signal_number == 0; ++step) {
    for (int index = 0; index < barrier_count; ++index) {
      if (has_word("event")) alarm(0);
      tdm_contribute_value(0, TDM_SUM, has_word("agree") ? is_stopping : 0);
      tdm_wait_barrier();
    }
    tdm_get_reduction(0, TDM_SUM, &signal_number);
    if (is_stopping && !has_word("agree")) return has_word("print") ? puts("stopping"), 1 : 1;
  }
  if (tdm_get_rank() == 1) printf("result: %g\n", signal_number);
  return tdm_finalize_worker();
}
