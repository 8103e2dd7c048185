/* Usage: program DIRECTORY. A race-free program for 6 ranks. The files in DIRECTORY only delay
   ranks. Rank 1 is the home of `part`. One of its pages has a counter under a lock, and a result
   that rank 1 writes before a barrier. Rank 3 reads the result after that barrier, under the lock.
   Before it, rank 3 scans the pages that precede this page, and rank 0 frees an unrelated region.
 */
#include <stdint.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include "flag_files.h"

enum { PAGE_BYTES = 4096, PAGE_WORDS = 512, PART_PAGE_COUNT = 4096, RANK_COUNT = 6 };
enum {
  SCANNED_PAGE_COUNT = 1250,
  FIRST_DATA_PAGE = 1600,
  RESULT_PAGE = 1620,
  FIRST_HALO_PAGE = 3500
};
enum { WRITTEN_PAGE_COUNT = 16, COUNTER_LOCK = 5, FLAG_LOCK = 3, WRITER_LOCK = 1 };

static uint64_t* map_pages(const char* name, size_t page_count) {
  void* address;
  tdm_map_region(name, page_count * PAGE_BYTES, &address);
  return address;
}

static void write_random_pages(uint64_t* words, uint64_t seed) {
  for (int index = 0; index < WRITTEN_PAGE_COUNT * PAGE_WORDS; ++index)
    words[index] = seed = (seed ^ seed >> 29) * 0x9e3779b97f4a7c15 + 1;
}

static void write_halo_twice(uint64_t* halo, int step) {
  tdm_acquire_lock(WRITER_LOCK);
  write_random_pages(halo, 2 * step);
  tdm_release_lock(WRITER_LOCK);
  write_random_pages(halo, 2 * step + 1);
}

static void scan_pages(const volatile uint64_t* words, int page_count) {
  for (int page = 0; page < page_count; ++page) (void)words[page * PAGE_WORDS];
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  uint64_t* part = map_pages("grid", RANK_COUNT * PART_PAGE_COUNT) + PART_PAGE_COUNT * PAGE_WORDS;
  uint64_t* flag = map_pages("flag", 1);
  uint64_t* halo = part + FIRST_HALO_PAGE * PAGE_WORDS;
  uint64_t* counter = part + RESULT_PAGE * PAGE_WORDS;
  uint64_t* result = counter + 1;
  if (rank == 0) map_pages("scratch", 1);
  if (rank == 1) write_random_pages(part + FIRST_DATA_PAGE * PAGE_WORDS, 1);
  for (int step = 1; step <= 8; ++step) {
    if (rank == 1) write_halo_twice(halo, step);
    tdm_wait_barrier();
    if (rank == 5) scan_pages(halo, WRITTEN_PAGE_COUNT);
    if (step == 8 && (rank == 3 || rank == 5)) scan_pages(counter, 1);
    tdm_wait_barrier();
  }

  if (rank == 5) {
    tdm_acquire_lock(COUNTER_LOCK);
    ++*counter;
    tdm_release_lock(COUNTER_LOCK);
    tdm_acquire_lock(FLAG_LOCK);
    *flag = 1;
    tdm_release_lock(FLAG_LOCK);
  }
  for (int is_set = 0; rank == 3 && !is_set; usleep(5000)) {
    tdm_acquire_lock(FLAG_LOCK);
    is_set = *flag != 0;
    tdm_release_lock(FLAG_LOCK);
  }
  if (rank == 1) {
    usleep(500000);
    *result = 42;
    write_halo_twice(halo, 9);
  }
  if (rank == 0) tdm_free_region("scratch");
  if (rank == 3) {
    wait_for_flag_file(arguments[1], "start", 5000);
    scan_pages(part, SCANNED_PAGE_COUNT);
  } else {
    printf("rank %d arrives\n", rank);
  }
  tdm_wait_barrier();

  if (rank == 3) {
    tdm_acquire_lock(COUNTER_LOCK);
    if (*result != 42)
      printf("MISMATCH: rank 3 reads %lu instead of 42 after the barrier\n",
             (unsigned long)*result);
    tdm_release_lock(COUNTER_LOCK);
  }
  for (int step = 0; step < 3; ++step) tdm_wait_barrier();
  if (*result != 42)
    printf("MISMATCH: rank %d reads %lu instead of 42 three barriers later\n", rank,
           (unsigned long)*result);
  tdm_finalize_worker();
  if (rank == 0) puts("finished");
  return 0;
}
