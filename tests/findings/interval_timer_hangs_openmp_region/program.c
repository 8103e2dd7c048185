/* Thread 1 polls for a flag, which thread 0 sets after two atomic updates. With an argument, a
 * timer of 10 ms runs. */
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <tidemark/tidemark.h>

int omp_get_thread_num(void);

static volatile sig_atomic_t tick_count;

static void count_tick(int signal_number) {
  (void)signal_number;
  ++tick_count;
}

int main(int argc, char** argv) {
  (void)argv;
  tdm_init_worker(0);
  if (argc > 1) {
    const struct itimerval period = {{0, 10000}, {0, 10000}};
    signal(SIGALRM, count_tick);
    setitimer(ITIMER_REAL, &period, NULL);
  }
  int is_ready = 0;
  double sum = 0;
#pragma omp parallel num_threads(2)
  if (omp_get_thread_num() == 0) {
    for (int index = 0; index < 2; ++index) {
#pragma omp atomic
      sum += 1;
    }
#pragma omp atomic write seq_cst
    is_ready = 1;
  } else {
    for (int has_seen_flag = 0; !has_seen_flag;) {
#pragma omp atomic read seq_cst
      has_seen_flag = is_ready;
    }
  }
  printf("sum %g\n", sum);
  return tdm_finalize_worker();
}
