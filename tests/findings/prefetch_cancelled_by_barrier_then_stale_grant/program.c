/* Usage: program ROUND_COUNT FREES_REGION. A race-free program for 4 ranks.
   The first pages of rank 3's strip follow rank 2's strip. One of them has a counter under a lock,
   which rank 1 increments. Rank 3 then rewrites its cells in that page, and a table that rank 1
   reads. Rank 2 scans only its own strip, and arrives last. After the barrier it reads the counter
   under the lock, and the cells beside it. If FREES_REGION is 1, that barrier frees an unrelated
   region of one page. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { READER_RANK = 1, SCANNER_RANK = 2, OWNER_RANK = 3, CELL_COUNT = 511 };
enum { TABLE_PAGE_COUNT = 2048, USED_TABLE_PAGE_COUNT = 2000 };
enum { STRIP_PAGE_COUNT = 4096, FILLED_PAGE_COUNT = 1024, COUNTER_PAGE = 10 };
enum { FLAG_LOCK = 0, COUNTER_LOCK = 1 };

typedef struct {
  uint64_t cells[CELL_COUNT];
  uint64_t counter;
} Page;

static int round_index;

/* The low digit is the version. The other digits do not compress. */
static uint64_t compute_value(int version, int page, int cell) {
  uint64_t hash = (((uint64_t)version * STRIP_PAGE_COUNT + page) * 512 + cell) * 0x9e3779b97f4a7c15;
  hash = (hash ^ hash >> 32) * 0x9e3779b97f4a7c15;
  return (hash >> 4) * 10 + version;
}

static void write_page(Page* strip, int page, int version) {
  for (int cell = 0; cell < CELL_COUNT; ++cell)
    strip[page].cells[cell] = compute_value(version, page, cell);
}

static void check_page(const Page* strip, int page, int version) {
  const uint64_t value = strip[page].cells[0];
  if (value == compute_value(version, page, 0)) return;
  printf(
      "MISMATCH: in round %d after barrier %lu, rank %d reads version %d instead of %d in page "
      "%d\n",
      round_index, (unsigned long)tdm_get_barrier_count(), tdm_get_rank(), (int)(value % 10),
      version, page);
}

static void write_shared_pages(Page* table, Page* strip, int version) {
  for (int page = 0; page < USED_TABLE_PAGE_COUNT; ++page) write_page(table, page, version);
  write_page(strip, COUNTER_PAGE, version);
}

static void check_shared_pages(const Page* table, const Page* strip, int version) {
  const int rank = tdm_get_rank();
  for (int page = 0; rank == READER_RANK && page < USED_TABLE_PAGE_COUNT; ++page)
    check_page(table, page, version);
  if (rank == READER_RANK || rank == SCANNER_RANK) check_page(strip, COUNTER_PAGE, version);
}

static Page* map_pages(const char* prefix, size_t page_count) {
  char name[32];
  void* address;
  sprintf(name, "%s-%d", prefix, round_index);
  tdm_map_region(name, page_count * sizeof(Page), &address);
  return address;
}

static void free_pages(const char* prefix) {
  char name[32];
  sprintf(name, "%s-%d", prefix, round_index);
  tdm_free_region(name);
}

static void wait_for_flag(const int* flag) {
  for (int value = 0; value != round_index; usleep(2000)) {
    tdm_acquire_lock(FLAG_LOCK);
    value = *flag;
    tdm_release_lock(FLAG_LOCK);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const int round_count = atoi(arguments[1]), frees_region = atoi(arguments[2]);
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  void* address;
  tdm_map_region("flag", sizeof(int), &address);
  int* flag = address;
  for (round_index = 1; round_index <= round_count; ++round_index) {
    map_pages("scratch", 1);
    Page* table = map_pages("table", 4 * TABLE_PAGE_COUNT) + OWNER_RANK * TABLE_PAGE_COUNT;
    Page* grid = map_pages("grid", 4 * STRIP_PAGE_COUNT);
    Page* strip = grid + OWNER_RANK * STRIP_PAGE_COUNT;
    if (rank == OWNER_RANK) {
      for (int page = 0; page < FILLED_PAGE_COUNT; ++page) write_page(strip, page, 1);
      write_shared_pages(table, strip, 1);
    }
    tdm_wait_barrier();
    check_shared_pages(table, strip, 1);
    tdm_wait_barrier();
    if (rank == OWNER_RANK) write_shared_pages(table, strip, 2);
    tdm_wait_barrier();
    check_shared_pages(table, strip, 2);
    tdm_wait_barrier();

    if (rank == READER_RANK) {
      tdm_acquire_lock(COUNTER_LOCK);
      ++strip[COUNTER_PAGE].counter;
      tdm_release_lock(COUNTER_LOCK);
      tdm_acquire_lock(FLAG_LOCK);
      *flag = round_index;
      tdm_release_lock(FLAG_LOCK);
      if (frees_region) free_pages("scratch");
    } else if (rank == OWNER_RANK) {
      wait_for_flag(flag);
      write_shared_pages(table, strip, 3);
    } else if (rank == SCANNER_RANK) {
      wait_for_flag(flag);
      usleep(600000);
      puts("scan");
      usleep(300000);
      for (int page = 0; page < STRIP_PAGE_COUNT; ++page) {
        if (grid[SCANNER_RANK * STRIP_PAGE_COUNT + page].cells[0] != 0)
          puts("MISMATCH: an unwritten cell is not 0");
      }
    }
    tdm_wait_barrier();

    if (rank == SCANNER_RANK) {
      tdm_acquire_lock(COUNTER_LOCK);
      if (strip[COUNTER_PAGE].counter != 1) puts("MISMATCH: the counter is not 1");
      check_page(strip, COUNTER_PAGE, 3);
      tdm_release_lock(COUNTER_LOCK);
    }
    tdm_wait_barrier();
    check_shared_pages(table, strip, 3);
    if (rank == READER_RANK) {
      free_pages("table");
      free_pages("grid");
    }
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  if (rank == 0) puts("finished");
  return 0;
}
