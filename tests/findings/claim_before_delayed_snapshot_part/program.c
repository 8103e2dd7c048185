/* Usage: program DIRECTORY. A race-free, resumable program for 8 ranks.
   Before barrier 2, rank 1 writes one word. After it, ranks 4 and 6 write the first word of many
   pages of a table, and rank 3 increments the second word of one of those pages. The files in
   DIRECTORY only delay ranks. */
#include <stdint.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "flag_files.h"

enum {
  PAGE_BYTES = 4096,
  PAGE_WORDS = 512,
  TABLE_PAGE_COUNT = 1024,
  COUNTER_INDEX = 1000 * PAGE_WORDS + 1
};

static uint64_t* map_pages(const char* name, size_t page_count) {
  void* address;
  tdm_map_region(name, page_count * PAGE_BYTES, &address);
  return address;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(TDM_RESUMABLE);
  const int rank = tdm_get_rank();
  const uint64_t first_barrier = tdm_get_barrier_count();
  uint64_t* status = map_pages("status", 8);
  if (first_barrier == 0) {
    if (rank == 3) map_pages("table", TABLE_PAGE_COUNT);
    if (rank == 1) status[4 * PAGE_WORDS] = 1;
    tdm_wait_barrier();
    if (rank == 1) {
      wait_for_flag_file(arguments[1], "start", 5000);
      status[4 * PAGE_WORDS] = 2;
    } else {
      printf("rank %d arrives\n", rank);
    }
    tdm_wait_barrier();
  }
  if (first_barrier <= 2) {
    if (rank == 4 || rank == 6) {
      uint64_t* table = map_pages("table", TABLE_PAGE_COUNT) + (rank == 4 ? 768 : 0) * PAGE_WORDS;
      for (int page = 0; page < 256; ++page) table[page * PAGE_WORDS] = rank;
    }
    if (rank == 3) {
      usleep(80000);
      ++map_pages("table", TABLE_PAGE_COUNT)[COUNTER_INDEX];
    }
    tdm_wait_barrier();
  }
  if (rank == 0) {
    printf("from barrier %lu: the counter is %lu\n", (unsigned long)first_barrier,
           (unsigned long)map_pages("table", TABLE_PAGE_COUNT)[COUNTER_INDEX]);
    wait_for_flag_file(arguments[1], "end", 5000);
  }
  tdm_finalize_worker();
  return 0;
}
