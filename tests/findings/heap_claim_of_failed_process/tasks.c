// Usage: tasks after|before
// Ranks 0 and 1 each take one task from a queue, and allocate its result. Rank 0 is slow in the
// first task, after or before the allocation. The arenas have 1 MiB, and the overflow area 4 MiB.
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const int is_slow_after_allocation = argument_count > 1 && strcmp(arguments[1], "after") == 0;
  const size_t result_sizes[] = {600 << 10, 1500 << 10};
  void* address;
  tdm_init_worker(0);
  tdm_map_heap(1 << 20);
  tdm_map_region("next_task", sizeof(long), &address);
  long* next_task = address;
  const int rank = tdm_get_rank();
  if (rank == 0) tdm_allocate_memory(600 << 10, &address);
  tdm_wait_barrier();
  if (rank == 0) sleep(2);
  if (rank == 1) {
    sleep(4);
    puts("rank 1 is waiting");
  }
  if (rank < 2) {
    tdm_acquire_lock(0);
    const long task = (*next_task)++;
    const int is_slow = rank == 0 && task == 0;
    if (is_slow && !is_slow_after_allocation) sleep(6);
    tdm_allocate_memory(result_sizes[task], &address);
    if (is_slow && is_slow_after_allocation) sleep(6);
    tdm_release_lock(0);
    printf("rank %d finished task %ld\n", rank, task);
  }
  tdm_wait_barrier();
  tdm_finalize_worker();
}
