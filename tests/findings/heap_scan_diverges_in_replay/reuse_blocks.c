/* Usage: reuse_blocks print|sweep DIRECTORY. The program has no data race and one thread. The files
 * only select the schedule.
 * Rank 0 fills its arena with two blocks, and hands the first to rank 1, which frees it under a
 * lock. Just before that free, rank 0 allocates a third block. It then either prints that address,
 * or reads a table that exceeds its share of --memory-limit and goes on to use its second block. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kArenaSize = 4096, kBlockSize = 1984, kTableSize = 96 << 20 };

static void wait_for_file(const char* path) {
  while (access(path, F_OK) != 0) usleep(20000);
}

int main(int argc, char** argv) {
  if (argc != 3 || chdir(argv[2]) != 0) return 2;
  const int is_sweep = strcmp(argv[1], "sweep") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  char **blocks, *table;
  tdm_map_region("blocks", 3 * sizeof *blocks, (void**)&blocks);
  tdm_map_region("table", is_sweep ? kTableSize : 1, (void**)&table);
  tdm_map_heap(kArenaSize);
  for (long part = 0; is_sweep && part < 32; ++part) {
    if (part % tdm_get_worker_count() == rank)
      memset(table + part * (kTableSize / 32), 1, kTableSize / 32);
    tdm_wait_barrier();
  }
  for (int index = 0; rank == 0 && index < 2; ++index) {
    tdm_allocate_memory(kBlockSize, (void**)&blocks[index]);
    memset(blocks[index], 7, kBlockSize);
  }
  tdm_wait_barrier();

  long sum = 0;
  if (rank == 0) {
    tdm_allocate_memory(kBlockSize, (void**)&blocks[2]);
    if (is_sweep)
      puts("allocated");
    else
      printf("allocated %p\n", (void*)blocks[2]);
    wait_for_file("continue");
    for (long offset = 0; is_sweep && offset < 2L * kTableSize; offset += 4096)
      sum += table[offset % kTableSize];
    sum = blocks[1][0] + (sum != (is_sweep ? 2L * kTableSize / 4096 : 0));
  } else if (rank == 1) {
    wait_for_file("free");
    tdm_acquire_lock(1);
    tdm_free_memory(blocks[0]);
    tdm_release_lock(1);
    puts("freed");
  }
  tdm_wait_barrier();
  if (rank == 0) puts("committed");
  wait_for_file("finish");
  tdm_wait_barrier();
  if (rank == 0) printf("result %ld\n", sum);
  tdm_finalize_worker();
  return 0;
}
