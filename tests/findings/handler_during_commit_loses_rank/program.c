/* Each rank has an idle thread, as a library's pool does. SIGUSR1 sets the rank's shared flag
 * is_interrupted. In each step, rank 1 updates a grid, which rank 0 reads between two barriers. No
 * output depends on the flag. The file "stop" ends the program. */
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { ROW_LENGTH = 256, ROW_COUNT = 16384, ROW_STRIDE = 4099 };
struct RankState {
  uint64_t step, sum;
  volatile sig_atomic_t is_interrupted;
};
static struct RankState* state;
static sem_t semaphore;

static void handle_signal(int number) { state->is_interrupted = number; }

static void* wait_for_end(void* argument) {
  while (sem_wait(&semaphore) != 0) {
  }
  return argument;
}

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  uint64_t(*grid)[ROW_LENGTH];
  tdm_map_region("grid", ROW_COUNT * sizeof *grid, (void**)&grid);
  tdm_map_region("states", worker_count * sizeof *state, (void**)&state);
  state += rank;
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = SA_RESTART},
            NULL);
  sem_init(&semaphore, 0, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, wait_for_end, NULL);
  for (double should_stop = 0; should_stop <= 0;) {
    for (int index = 0; index < ROW_COUNT; ++index) {
      const int row = index * ROW_STRIDE % ROW_COUNT;
      for (int column = 0; rank == 1 && column < ROW_LENGTH; ++column)
        grid[row][column] = (grid[row][column] + column + 1) * 0x9e3779b97f4a7c15;
    }
    ++state->step;
    state->is_interrupted = 0;
    if (rank == 1) printf("ARRIVAL\n");
    tdm_wait_barrier();
    if (rank == 0) {
      printf("STEP\n");
      for (int row = 0; row < ROW_COUNT; ++row) state->sum += grid[row][0];
      tdm_contribute_value(0, TDM_MAXIMUM, access("stop", F_OK) == 0);
    }
    usleep(400000);
    tdm_wait_barrier();
    tdm_get_reduction(0, TDM_MAXIMUM, &should_stop);
  }
  sem_post(&semaphore);
  pthread_join(thread, NULL);
  tdm_finalize_worker();
}
