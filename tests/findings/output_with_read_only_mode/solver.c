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

/* The control creates the file with mode 0644. */
static long run_step(int rank, int step) {
  static int descriptor;
  if (step == 0) {
    char path[32];
    snprintf(path, sizeof path, "gauges_%d.bin", rank);
    descriptor = open(path, O_WRONLY | O_CREAT | O_EXCL, has_trigger ? 0444 : 0644);
  }
  CHECK(write(descriptor, &step, sizeof step) == sizeof step);
  return 1;
}

int main(int argument_count, char** arguments) {
  has_trigger = argument_count > 1 && atoi(arguments[1]);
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
