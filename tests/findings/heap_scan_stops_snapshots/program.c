/* Rank 0 allocates a task in each step. Rank 1 processes it in place in the next step. One step
 * later it adds the result to a total under a lock, and frees the task. */
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const int is_split = argument_count > 1 && strcmp(arguments[1], "control") != 0;
  tdm_init_worker(TDM_RESUMABLE);
  struct {
    long* tasks[3];
    long total;
  } * shared;
  tdm_map_region("shared", sizeof(*shared), (void**)&shared);
  tdm_map_heap(1 << 30);
  for (long step = tdm_get_barrier_count(); step < 400; ++step) {
    if (tdm_get_rank() == 0) {
      usleep(20000);
      tdm_allocate_memory(1 << 20, (void**)&shared->tasks[step % 3]);
      *shared->tasks[step % 3] = step;
    } else if (step >= 2) {
      *shared->tasks[(step - 1) % 3] *= 2;
      tdm_acquire_lock(0);
      shared->total += *shared->tasks[(step - 2) % 3];
      tdm_free_memory(shared->tasks[(step - 2) % 3]);
      tdm_release_lock(0);
    }
    if (is_split) {
      tdm_arrive_at_barrier();
      tdm_complete_barrier();
    } else {
      tdm_wait_barrier();
    }
  }
  tdm_finalize_worker();
}
