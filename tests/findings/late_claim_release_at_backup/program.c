/* Usage: program DIRECTORY. A race-free program for 8 ranks.
   Rank 5 reads a few entries of a table that is still zero. Four barriers later, ranks 1 and 2 map
   the table and fill one half each; rank 1 does so only once DIRECTORY/start exists. After that
   barrier, and once DIRECTORY/verify exists, every rank checks the table. */
#include <stdint.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "flag_files.h"

enum { TABLE_BYTES = 4 << 20, WORD_COUNT = TABLE_BYTES / 8, PAGE_WORDS = 512, READ_PAGE = 400 };

static uint64_t* map_table(void) {
  void* address;
  tdm_map_region("table", TABLE_BYTES, &address);
  return address;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  for (int step = 0; step < 7; ++step) {
    if (step == 3 && rank == 5 && map_table()[READ_PAGE * PAGE_WORDS] != 0)
      puts("MISMATCH: not zero");
    tdm_wait_barrier();
  }
  if (rank == 1) wait_for_flag_file(arguments[1], "start", 20000);
  if (rank == 1 || rank == 2) {
    uint64_t* table = map_table();
    for (int index = (rank - 1) * WORD_COUNT / 2; index < rank * WORD_COUNT / 2; ++index)
      table[index] = 1000000 + index;
  }
  if (rank != 1) printf("rank %d arrives\n", rank);
  tdm_wait_barrier();
  tdm_wait_barrier();
  if (rank == 0) {
    puts("table committed");
    wait_for_flag_file(arguments[1], "verify", 20000);
  }
  tdm_wait_barrier();
  const uint64_t* table = map_table();
  int wrong_count = 0, first_index = 0;
  for (int index = WORD_COUNT - 1; index >= 0; --index) {
    if (table[index] != 1000000u + index) ++wrong_count, first_index = index;
  }
  if (wrong_count != 0) {
    printf("MISMATCH: rank %d reads %d wrong words; table[%d] is %lu instead of %d\n", rank,
           wrong_count, first_index, (unsigned long)table[first_index], 1000000 + first_index);
  }
  tdm_finalize_worker();
  if (rank == 0) puts("finished");
  return 0;
}
