/* Each rank receives SIGTERM after finalizing, and then prints "finished". argv[1] is the receiver:
 * "handler" or "sigwait". argv[2] is the sender: "raise", "kill", "timer", "child" or "none". */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t received_signal;

static void record_signal(int signal_number) { received_signal = signal_number; }

static void send_signal(const char* sender) {
  if (strcmp(sender, "raise") == 0) raise(SIGTERM);
  if (strcmp(sender, "kill") == 0) kill(getpid(), SIGTERM);
  if (strcmp(sender, "timer") == 0) {
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGTERM};
    timer_t timer;
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0) abort();
    timer_settime(timer, 0, &(struct itimerspec){.it_value.tv_nsec = 1000000}, NULL);
  }
  if (strcmp(sender, "child") == 0) {
    if (fork() == 0) _exit(kill(getppid(), SIGTERM));
    wait(NULL);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  sigset_t signals, old_mask;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, &old_mask);
  signal(SIGTERM, record_signal);
  tdm_init_worker(0);
  tdm_finalize_worker();
  if (strcmp(arguments[2], "none") != 0) {
    send_signal(arguments[2]);
    int signal_number = 0;
    if (strcmp(arguments[1], "sigwait") == 0) sigwait(&signals, &signal_number);
    while (signal_number == 0 && received_signal == 0) sigsuspend(&old_mask);
  }
  puts("finished");
  return 0;
}
