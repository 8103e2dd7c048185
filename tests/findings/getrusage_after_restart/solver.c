#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

#define CHECK(condition)                                                        \
  do {                                                                          \
    if (!(condition)) {                                                         \
      fprintf(stderr, "%s is false; errno: %s\n", #condition, strerror(errno)); \
      exit(9);                                                                  \
    }                                                                           \
  } while (0)

enum { kStepCount = 20, kFailureStep = 10 };
static int has_trigger;

/* The control reads clock(), which Tidemark continues from the first process. */
static double get_processor_seconds(void) {
  if (!has_trigger) return (double)clock() / CLOCKS_PER_SEC;
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec +
         1e-6 * (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

/* Returns 1 if the processor time has decreased since the previous step. */
static long run_step(int rank, int step) {
  static double previous_seconds;
  const double seconds = get_processor_seconds();
  const int has_decreased = seconds < previous_seconds;
  if (has_decreased)
    fprintf(stderr, "processor time fell from %.2f s to %.2f s\n", previous_seconds, seconds);
  previous_seconds = seconds;
  return has_decreased;
}

int main(int argument_count, char** arguments) {
  has_trigger = argument_count > 1 && atoi(arguments[1]);
  while (clock() < CLOCKS_PER_SEC) {
    for (volatile int index = 0; index < 1000000; ++index) continue;
  }
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  void* address;
  tdm_map_region("totals", 3 * sizeof(long), &address);
  long* totals = address;
  for (int step = 0; step < kStepCount; ++step) {
    totals[rank] += run_step(rank, step);
    if (step == kFailureStep) {
      /* The script kills node 1 while all ranks are in this step, and then creates "../continue".
       */
      if (rank == 0) {
        sleep(1);
        close(open("../ready", O_WRONLY | O_CREAT, 0644));
      }
      while (access("../continue", F_OK) != 0) usleep(20000);
    }
    tdm_wait_barrier();
  }
  if (rank == 0) printf("totals %ld %ld %ld\n", totals[0], totals[1], totals[2]);
  tdm_finalize_worker();
}
