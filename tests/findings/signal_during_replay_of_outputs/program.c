/* Rank 1 computes for 2 s without a commit, and prints its progress. SIGUSR1 requests a report. */
#include <signal.h>
#include <sys/syscall.h>
#include <tidemark/tidemark.h>
#include <time.h>

#include "scenarios.h"

static volatile sig_atomic_t request_count;

static void count_request(int signal_number) { request_count += signal_number != 0; }

/* An inline system call bypasses the input log. */
static long call_kernel(long number, const void* first_argument, long second_argument) {
  long result;
  __asm__ volatile("syscall"
                   : "=a"(result)
                   : "a"(number), "D"(first_argument), "S"(second_argument)
                   : "rcx", "r11", "memory");
  return result;
}

/* While the script has created "hold", a process names itself there and waits. */
static void wait_for_signal(void) {
  char path[32];
  snprintf(path, sizeof path, "hold/%ld", call_kernel(SYS_getpid, NULL, 0));
  if (call_kernel(SYS_mkdir, path, 0700) != 0) return;
  while (call_kernel(SYS_access, path, F_OK) == 0)
    call_kernel(SYS_nanosleep, &(struct timespec){0, 1000000}, 0);
}

int main(void) {
  signal(SIGUSR1, count_request);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_wait_barrier();
  for (int part = 1; rank == 1 && part <= 20; ++part) {
    while (clock() < part * CLOCKS_PER_SEC / 10) {
      for (volatile int index = 0; index < 1000000; ++index) continue;
    }
    if (part == 2) wait_for_signal();
    printf("part %d%s\n", part, request_count != 0 ? ", with the requested report" : "");
    fflush(stdout);
  }
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  if (rank == 1) printf("result: %d\n", request_count);
  return tdm_finalize_worker();
}
