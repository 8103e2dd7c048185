// Reacts to SIGTERM by changing files, printing and exiting with 0. The words of the variant select
// the receiver: `handler`, `sigwait` or `signalfd`, the latter two on a second thread. With
// `thread`, the handler runs on that thread. With `flag`, the handler only stops the next step.
// With `pipe`, the rank is unprotected. With `child`, a child sends the signal after
// tdm_finalize_worker. With `barrier`, the other ranks wait for rank 0 in step 3. With `result`,
// each receiver only changes the results of later steps, as does a signal that `sigpending` finds.
// With `popen`, each step runs a subprocess. With `leave`, the handler calls exit().
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include "feature.h"

static volatile sig_atomic_t is_stopping;
static sigset_t signals;

static int has_word(const char* word) { return strstr(feature_variant, word) != NULL; }

static void stop_program(void) {
  is_stopping = 1;
  if (has_word("result")) return;
  if (has_word("leave")) exit(0);
  const int descriptor = open("stopped", O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (write(descriptor, "stopped\n", 8) < 0 || write(STDOUT_FILENO, "stopped\n", 8) < 0) abort();
  rename("log.1", "log.stopped");
  _exit(0);
}

static void handle_termination(int signal_number) {
  is_stopping = signal_number;
  if (!has_word("flag")) stop_program();
}

static void* receive_signal(void* argument) {
  int signal_number = 0;
  struct signalfd_siginfo info;
  if (has_word("sigwait")) REQUIRE(sigwait(&signals, &signal_number) == 0);
  if (has_word("signalfd")) REQUIRE(read(signalfd(-1, &signals, 0), &info, sizeof info) > 0);
  if (!has_word("handler")) stop_program();
  pthread_sigmask(SIG_UNBLOCK, &signals, NULL);
  while (!is_stopping) pause();
  return argument;
}

void prepare_process(void) {
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  if (has_word("handler")) signal(SIGTERM, handle_termination);
  if (has_word("handler") && !has_word("thread")) return;
  pthread_t thread;
  pthread_sigmask(SIG_BLOCK, &signals, NULL);
  if (has_word("sigpending")) return;
  REQUIRE(pthread_create(&thread, NULL, receive_signal, NULL) == 0);
}

void start_rank(void) {
  int descriptors[2];
  if (has_word("pipe")) REQUIRE(pipe(descriptors) == 0);
}

int run_step(int step) {
  if (has_word("barrier") && step == 3 && tdm_get_rank() == 0) sleep(1);
  if (is_stopping) stop_program();
  // The next commit takes a checkpoint, which would preserve the flag.
  if (has_word("flag")) alarm(0);
  if (has_word("popen")) {
    FILE* const command = popen("true", "r");
    reach_step_point("command", step);
    REQUIRE(pclose(command) == 0);
  }
  sigset_t pending_signals;
  if (has_word("sigpending") && sigpending(&pending_signals) == 0)
    return sigismember(&pending_signals, SIGTERM);
  return is_stopping;
}

void end_process(void) {
  if (has_word("child") && fork() == 0) _exit(kill(getppid(), SIGTERM));
  while (has_word("child") && !is_stopping) usleep(1000);
  printf("rank %d has finished\n", tdm_get_rank());
}
