/* A one-shot timer expires while rank 1 waits for a lock, and its handler rewrites a status file.
 */
#include <fcntl.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static int descriptor;

static void write_status(int signal_number) {
  if (signal_number != SIGALRM || pwrite(descriptor, "waiting\n", 8, 0) != 8) abort();
}

int main(void) {
  signal(SIGALRM, write_status);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  descriptor = open("status.txt", O_WRONLY | O_CREAT, 0600);
  if (rank == 0) tdm_acquire_lock(0);
  tdm_wait_barrier();
  if (rank == 1) {
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {3, 0}}, NULL);
    /* The script recognizes the restored process by this name. */
    prctl(PR_SET_NAME, "computing");
  }
  tdm_wait_barrier();
  for (volatile long index = 0; rank == 1 && index < 300000000;) ++index;
  tdm_wait_barrier();
  if (rank == 0) {
    while (lseek(descriptor, 0, SEEK_END) == 0) usleep(10000);
    tdm_release_lock(0);
  }
  if (rank == 1) {
    puts("acquiring");
    fflush(stdout);
    tdm_acquire_lock(0);
  }
  wait_for_script(rank == 1);
  tdm_wait_barrier();
  if (rank == 1) printf("result: %ld\n", (long)lseek(descriptor, 0, SEEK_END));
  return tdm_finalize_worker();
}
