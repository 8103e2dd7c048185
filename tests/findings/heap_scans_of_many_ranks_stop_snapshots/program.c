/* Each rank allocates a task of 2 to 6 MiB in each step. Its neighbour processes the task in place
 * in the next step. One step later it adds the result to a total under a lock, and frees the task.
 */
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const int distance = argument_count > 1 && strcmp(arguments[1], "control") != 0;
  tdm_init_worker(TDM_RESUMABLE);
  const int rank = tdm_get_rank();
  const int neighbour = (rank + distance) % tdm_get_worker_count();
  struct {
    long* tasks[64][3];
    long total;
  } * shared;
  tdm_map_region("shared", sizeof(*shared), (void**)&shared);
  tdm_map_heap(2L << 30);
  srand(rank + 1);
  for (long step = tdm_get_barrier_count(); step < 200; ++step) {
    if (step >= 2) {
      *shared->tasks[neighbour][(step - 1) % 3] *= 2;
      tdm_acquire_lock(0);
      shared->total += *shared->tasks[neighbour][(step - 2) % 3];
      tdm_free_memory(shared->tasks[neighbour][(step - 2) % 3]);
      tdm_release_lock(0);
    }
    usleep(40000);
    tdm_allocate_memory((2 << 20) + rand() % (4 << 20), (void**)&shared->tasks[rank][step % 3]);
    *shared->tasks[rank][step % 3] = step;
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
