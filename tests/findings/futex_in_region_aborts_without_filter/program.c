/* A thread of rank 0 waits on a semaphore in a region, and rank 1 writes other bytes of that page.
   After a few barriers the page is protected, and a signal restarts the wait. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static struct {
  sem_t semaphore;
  int step;
} * state;

static void handle_signal(int signal) { (void)signal; }

static void* wait_for_semaphore(void* argument) {
  while (sem_wait(&state->semaphore) != 0) continue;
  return argument;
}

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_map_region("state", sizeof *state, (void**)&state);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = SA_RESTART},
            NULL);
  pthread_t thread;
  if (rank == 0) {
    sem_init(&state->semaphore, 0, 0);
    pthread_create(&thread, NULL, wait_for_semaphore, NULL);
  }
  for (int step = 1; step <= 200; ++step) {
    if (rank == 1) state->step = step;
    tdm_wait_barrier();
    if (rank == 0 && step % 10 == 0) pthread_kill(thread, SIGUSR1);
    usleep(5000);
  }
  if (rank == 0) {
    sem_post(&state->semaphore);
    pthread_join(thread, NULL);
    printf("RESULT %d\n", state->step);
  }
  return tdm_finalize_worker();
}
