// Tries to receive SIGTERM in the way that the variant names, and then computes other results.
// The variants `sigset` and `ssignal` do so before tdm_init_worker.
#include <signal.h>
#include <sys/signalfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "feature.h"

#pragma GCC diagnostic ignored "-Wdeprecated-declarations"

static volatile sig_atomic_t is_stopping;
static int descriptor = -1;
static sigset_t signals;

static void handle_termination(int signal_number) { is_stopping = signal_number; }

static void read_signal(void) {
  struct signalfd_siginfo info;
  if (read(descriptor, &info, sizeof info) > 0) is_stopping = 1;
}

void prepare_process(void) {
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  if (is_variant("sigset")) sigset(SIGTERM, handle_termination);
  if (is_variant("ssignal")) ssignal(SIGTERM, handle_termination);
  if (is_variant("execution")) signal(SIGTERM, handle_termination);
}

void start_rank(void) {
  int descriptors[2];
  if (is_variant("execution")) REQUIRE(pipe(descriptors) == 0);
  if (is_variant("signalfd")) descriptor = signalfd(-1, &signals, SFD_NONBLOCK);
  if (is_variant("raw_signalfd"))
    descriptor = (int)syscall(SYS_signalfd4, -1, &signals, sizeof(long), SFD_NONBLOCK);
  if (descriptor >= 0) sigprocmask(SIG_BLOCK, &signals, NULL);
}

int run_step(int step) {
  if (descriptor >= 0) read_signal();
  return step * is_stopping;
}

void end_process(void) {
  printf("rank %d has the flag %d\n", tdm_get_rank(), is_stopping);
  REQUIRE(fflush(stdout) == 0);
  if (is_variant("execution")) execl("/bin/true", "true", NULL);
}
