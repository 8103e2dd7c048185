/* Scenarios of scenarios.sh with signals, timers and children. Rank 1 prints the result. */
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <time.h>

#include "scenarios.h"

enum { kTimerSeconds = 100 };

static volatile sig_atomic_t signal_count;
static int rank;
static long* values;

static void count_signal(int signal_number) { signal_count += signal_number != 0; }

static void start_worker(void) {
  tdm_init_worker(0);
  rank = tdm_get_rank();
  tdm_map_region("values", 4096, (void**)&values);
}

static void wait_for_restart(void) {
  tdm_wait_barrier();
  wait_for_script(rank == 1);
  tdm_wait_barrier();
}

static int read_current_call(long process_id) {
  char path[64];
  snprintf(path, sizeof path, "/proc/%ld/syscall", process_id);
  FILE* const file = fopen(path, "r");
  char line[16];
  if (file == NULL || fgets(line, sizeof line, file) == NULL) abort();
  fclose(file);
  return atoi(line);
}

/* Unless `call_number` is 0, the signal arrives inside that system call. */
static void signal_rank_one(int signal_number, int call_number) {
  signal(signal_number, count_signal);
  values[rank] = getpid();
  tdm_wait_barrier();
  if (rank != 0) return;
  usleep(200000);
  while (call_number != 0 && read_current_call(values[1]) != call_number) usleep(10000);
  kill((pid_t)values[1], signal_number);
}

static long run_handled_signal(int signal_number) {
  start_worker();
  signal_rank_one(signal_number, 0);
  tdm_wait_barrier();
  wait_for_restart();
  return signal_count;
}

static long run_output_after_signal(void) {
  start_worker();
  signal_rank_one(SIGUSR1, SYS_clock_nanosleep);
  if (rank == 0) tdm_acquire_lock(0), tdm_release_lock(0);
  if (rank == 1) printf("%u s remain\n", sleep(3));
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  return signal_count;
}

/* Waits for the signal in that system call. With 0, it computes until the signal arrives. */
static long run_output_after_wait(int call_number) {
  sigset_t signals, previous_signals;
  sigemptyset(&signals);
  if (call_number != 0 && call_number != SYS_pause) sigaddset(&signals, SIGUSR1);
  sigprocmask(SIG_BLOCK, &signals, &previous_signals);
  start_worker();
  signal_rank_one(SIGUSR1, call_number);
  if (rank == 0) tdm_acquire_lock(0), tdm_release_lock(0);
  while (rank == 1 && signal_count == 0) {
    if (call_number == SYS_pause) pause();
    if (call_number == SYS_rt_sigsuspend) sigsuspend(&previous_signals);
    if (call_number == SYS_rt_sigtimedwait) signal_count += sigwaitinfo(&signals, NULL) == SIGUSR1;
  }
  sigprocmask(SIG_SETMASK, &previous_signals, NULL);
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  return signal_count;
}

/* A timer that has not expired has the number of the signals that run_queued_signals() sends. */
static void start_real_time_timer(time_t interval_seconds) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  timer_settime(timer, 0, &(struct itimerspec){{interval_seconds}, {kTimerSeconds}}, NULL);
}

static long run_queued_signals(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  for (int value = 1; value <= 3; ++value) sigqueue(getpid(), SIGRTMIN, (union sigval){value});
  start_worker();
  wait_for_restart();
  long digits = 0;
  for (siginfo_t info; sigtimedwait(&signals, &info, &(struct timespec){0}) > 0;) {
    digits = 10 * digits + info.si_value.sival_int;
  }
  if (rank != 1 && digits != 123) exit(1);
  return digits;
}

static double read_seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

/* Returns the number of timers whose deadline is unchanged. */
static long run_timers(void) {
  struct itimerval alarm_setting = {.it_value = {kTimerSeconds}};
  struct itimerspec timer_setting = {.it_value = {kTimerSeconds}};
  timer_t timer;
  timer_create(CLOCK_MONOTONIC, NULL, &timer);
  const double min_deadline = read_seconds() + kTimerSeconds - 0.5;
  setitimer(ITIMER_REAL, &alarm_setting, NULL);
  timer_settime(timer, 0, &timer_setting, NULL);
  const double max_deadline = read_seconds() + kTimerSeconds + 0.5;
  start_worker();
  sleep(1);
  wait_for_restart();
  const double max_seconds = max_deadline - read_seconds();
  getitimer(ITIMER_REAL, &alarm_setting);
  timer_gettime(timer, &timer_setting);
  const double min_seconds = min_deadline - read_seconds();
  const double alarm_seconds =
      alarm_setting.it_value.tv_sec + alarm_setting.it_value.tv_usec * 1e-6;
  const double timer_seconds =
      timer_setting.it_value.tv_sec + timer_setting.it_value.tv_nsec * 1e-9;
  return (min_seconds <= alarm_seconds && alarm_seconds <= max_seconds) +
         (min_seconds <= timer_seconds && timer_seconds <= max_seconds);
}

/* Computes for 2 s, also in a replay. */
static long run_long_replay(void) {
  signal(SIGUSR1, count_signal);
  start_worker();
  for (int step = 1; step <= 40; ++step) {
    while (rank == 1 && clock() < step * CLOCKS_PER_SEC / 20) {
      for (volatile int index = 0; index < 1000000; ++index) continue;
    }
    values[rank] = step + 100 * signal_count;
    tdm_wait_barrier();
  }
  if (rank == 1) printf("%d signals\n", signal_count);
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  return signal_count;
}

static long run_ended_child(void) {
  start_worker();
  const pid_t child_id = fork();
  if (child_id == 0) _exit(pause());
  for (int step = 0; step < 20; ++step) tdm_wait_barrier();
  int status = 0;
  kill(child_id, SIGKILL);
  waitpid(child_id, &status, 0);
  wait_for_restart();
  return tdm_get_restart_count();
}

/* The program's own SIGTERM is no failure, also in an interval with an event. */
static long run_raised_termination(void) {
  signal(SIGTERM, count_signal);
  start_worker();
  raise(SIGTERM);
  alarm(0);
  wait_for_restart();
  return signal_count;
}

static long run_scenario(const char* name) {
  if (strcmp(name, "sigtrap") == 0) return run_handled_signal(SIGTRAP);
  if (strcmp(name, "sigsegv") == 0) return run_handled_signal(SIGSEGV);
  if (strcmp(name, "output") == 0) return run_output_after_signal();
  if (strcmp(name, "wait_pause") == 0) return run_output_after_wait(SYS_pause);
  if (strcmp(name, "wait_sigsuspend") == 0) return run_output_after_wait(SYS_rt_sigsuspend);
  if (strcmp(name, "wait_sigwaitinfo") == 0) return run_output_after_wait(SYS_rt_sigtimedwait);
  if (strcmp(name, "wait_busy") == 0) return run_output_after_wait(0);
  if (strcmp(name, "queued_with_timer") == 0) start_real_time_timer(0);
  if (strcmp(name, "queued_with_periodic_timer") == 0) start_real_time_timer(kTimerSeconds);
  if (strncmp(name, "queued", 6) == 0) return run_queued_signals();
  if (strcmp(name, "timers") == 0) return run_timers();
  if (strcmp(name, "long_replay") == 0) return run_long_replay();
  if (strcmp(name, "ended_child") == 0) return run_ended_child();
  return run_raised_termination();
}

int main(int argument_count, char** arguments) {
  const long result = run_scenario(arguments[argument_count - 1]);
  if (rank == 1) printf("result: %ld\n", result);
  return tdm_finalize_worker();
}
