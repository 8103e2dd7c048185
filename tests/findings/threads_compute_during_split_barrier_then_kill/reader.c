#include <pthread.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { ENTRY_COUNT = 1 << 21 };
static long *table, table_sum;

static void* sum_table(void* unused) {
  for (long index = 0; index < ENTRY_COUNT; ++index) table_sum += table[index];
  return unused;
}

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  tdm_map_region("table", ENTRY_COUNT * sizeof(long), (void**)&table);
  for (long index = 0; rank == 0 && index < ENTRY_COUNT; ++index) table[index] = index;
  tdm_wait_barrier();
  pthread_t thread;
  pthread_create(&thread, NULL, sum_table, NULL);
  for (int step = 0; step < 50; ++step) {
    for (volatile long iteration = 0; iteration < 1000000; ++iteration) {
    }
    tdm_wait_barrier();
  }
  pthread_join(thread, NULL);
  if (rank == 1) printf("process %d\n", getpid());
  sleep(2);
  tdm_wait_barrier();
  if (rank == 1)
    puts(table_sum == ENTRY_COUNT * (ENTRY_COUNT - 1L) / 2 ? "correct result" : "wrong result");
  tdm_finalize_worker();
}
