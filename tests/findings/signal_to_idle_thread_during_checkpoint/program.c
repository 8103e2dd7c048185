/* Each rank adds to its own strip in every step, and has one thread that stays blocked, like one of
 * OpenBLAS's. SIGUSR2 sets a flag. The last step follows the creation of the file "stop", and adds
 * 1000 to one word if the flag is set. Rank 0 then checks all strips, even if rank 1 was lost. Each
 * rank is bound to one core, as on a node with a rank on every core. */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum {
  kStripWordCount = 1 << 18,
  kPrivateSize = 64 << 20,
  kAnnouncementStep = 25,
  kSignalledRank = 1,
  kMarkedIndex = 5000
};

static sem_t never_posted;
static volatile sig_atomic_t has_request;
static char* volatile private_memory;

static void record_request(int signal_number) { has_request = signal_number != 0; }

static void* wait_forever(void* unused) {
  pthread_setname_np(pthread_self(), "idle-thread");
  while (sem_wait(&never_posted) != 0) continue;
  return unused;
}

int main(void) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  sigaction(SIGUSR2, &(struct sigaction){.sa_handler = record_request, .sa_flags = SA_RESTART},
            NULL);
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(sched_getcpu(), &cores);
  sched_setaffinity(0, sizeof cores, &cores);
  sem_init(&never_posted, 0, 0);
  pthread_t idle_thread;
  pthread_create(&idle_thread, NULL, wait_forever, NULL);
  private_memory = memset(malloc(kPrivateSize), 1, kPrivateSize);
  usleep(100000);
  tdm_init_worker(TDM_RETURN_ERRORS);
  const size_t rank = (size_t)tdm_get_rank(), rank_count = (size_t)tdm_get_worker_count();
  uint64_t* grid = NULL;
  tdm_map_region("grid", rank_count * kStripWordCount * sizeof *grid, (void**)&grid);
  uint64_t step = 0;
  double stop_count = 0;
  for (int is_last_step = 0; !is_last_step;) {
    is_last_step = stop_count != 0;
    usleep(20000);
    if (++step == kAnnouncementStep && rank == kSignalledRank) printf("process %d\n", getpid());
    for (size_t index = 0; index < kStripWordCount; ++index) ++grid[rank * kStripWordCount + index];
    if (is_last_step && has_request) grid[rank * kStripWordCount + kMarkedIndex] += 1000;
    if (rank == 0) tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_SUM, &stop_count);
  }
  if (rank == 0) puts("committed");
  while (access("continue", F_OK) != 0) usleep(20000);
  tdm_wait_barrier();
  if (rank == 0) {
    size_t mismatch_count = 0;
    for (size_t index = 0; index < rank_count * kStripWordCount; ++index)
      mismatch_count +=
          grid[index] !=
          step + (index == kSignalledRank * kStripWordCount + kMarkedIndex ? 1000 : 0);
    printf("%zu wrong words\n", mismatch_count);
  }
  tdm_finalize_worker();
  return 0;
}
