/* Rank 1 fills a shared table with ones, starts threads and prints a line. The threads count the
 * cells that they read as another value, until the file "continue" exists. No data race occurs. */
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kThreadCount = 3, kCellCount = 8 << 20, kCellStride = 512 * 257, kIterationCount = 20000 };

static long *table, *wrong_counts;
static _Atomic int may_continue;

/* This only aims the reads: a thread that faults during the restore waits for its end. */
static int is_readable(const long* cell) {
  long result;
  __asm__ volatile("syscall"
                   : "=a"(result)
                   : "a"(SYS_access), "D"(cell), "S"(F_OK)
                   : "rcx", "r11", "memory");
  return result != -EFAULT;
}

static void* count_wrong_cells(void* argument) {
  long wrong_count = 0;
  for (long cell = 0; !may_continue; cell = (cell + kCellStride) % kCellCount) {
    for (volatile long iteration = 0; iteration < kIterationCount; ++iteration) {
    }
    if (is_readable(&table[cell]) && table[cell] != 1) ++wrong_count;
  }
  wrong_counts[(long)argument] = wrong_count;
  return NULL;
}

int main(void) {
  tdm_init_worker(0);
  tdm_map_region("table", kCellCount * sizeof *table, (void**)&table);
  tdm_map_region("wrong_counts", kThreadCount * sizeof *wrong_counts, (void**)&wrong_counts);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    for (long cell = 0; cell < kCellCount; ++cell) table[cell] = 1;
    pthread_t threads[kThreadCount];
    for (long index = 0; index < kThreadCount; ++index)
      pthread_create(&threads[index], NULL, count_wrong_cells, (void*)index);
    puts("STARTED");
    fflush(stdout);
    while (access("continue", F_OK) != 0) usleep(10000);
    may_continue = 1;
    for (int index = 0; index < kThreadCount; ++index) pthread_join(threads[index], NULL);
  }
  tdm_wait_barrier();
  for (int index = 0; tdm_get_rank() == 0 && index < kThreadCount; ++index)
    printf("WRONG CELLS %ld\n", wrong_counts[index]);
  return tdm_finalize_worker();
}
