/* Usage: program ROUND_COUNT ROW_COUNT. A race-free program for 4 ranks, whose barriers move and
   free nothing. The first pages of rank 3's strip follow rank 2's strip. One of them has a counter
   under a lock, which rank 1 increments. Rank 3 then rewrites its cells in that page, and a table
   that rank 1 reads. Rank 0 twice updates one cell in each of ROW_COUNT rows of that strip under
   another lock, before and after rank 2 scans the end of its own strip. After the barrier rank 2
   reads the counter under its lock, and the cells beside it. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { COLUMN_RANK = 0, READER_RANK = 1, SCANNER_RANK = 2, OWNER_RANK = 3, CELL_COUNT = 511 };
enum { TABLE_PAGE_COUNT = 1024, USED_TABLE_PAGE_COUNT = 976, ROW_PAGE_COUNT = 64 };
enum {
  STRIP_PAGE_COUNT = 20480,
  SCANNED_PAGE_COUNT = 4096,
  FILLED_PAGE_COUNT = 512,
  COUNTER_PAGE = 400
};
enum { STAGE_LOCK = 0, COUNTER_LOCK = 1 };

typedef struct {
  uint64_t cells[CELL_COUNT];
  uint64_t counter;
} Page;

static int round_index, row_count;
static int* stage;

/* The low digit is the version. The other digits do not compress. */
static uint64_t compute_value(int version, int page, int cell) {
  uint64_t hash = (((uint64_t)version * STRIP_PAGE_COUNT + page) * 512 + cell) * 0x9e3779b97f4a7c15;
  hash = (hash ^ hash >> 32) * 0x9e3779b97f4a7c15;
  return (hash >> 4) * 10 + version;
}

static void write_page(Page* pages, int page, int version) {
  for (int cell = 0; cell < CELL_COUNT; ++cell)
    pages[page].cells[cell] = compute_value(version, page, cell);
}

static void check_page(const Page* pages, int page, int version) {
  const uint64_t value = pages[page].cells[0];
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

static uint64_t* get_column_cell(Page* strip, int row) {
  return &strip[(row + 1) * ROW_PAGE_COUNT - 1].counter;
}

static Page* map_pages(const char* prefix, size_t page_count) {
  char name[32];
  void* address;
  sprintf(name, "%s-%d", prefix, round_index);
  tdm_map_region(name, page_count * sizeof(Page), &address);
  return address;
}

static void wait_for_stage(int expected) {
  for (;; usleep(2000)) {
    tdm_acquire_lock(STAGE_LOCK);
    const int value = *stage;
    tdm_release_lock(STAGE_LOCK);
    if (value >= 10 * round_index + expected) return;
  }
}

/* Also updates the column if `strip` is not NULL. */
static void set_stage(int value, Page* strip) {
  tdm_acquire_lock(STAGE_LOCK);
  for (int row = 0; strip != NULL && row < row_count; ++row) *get_column_cell(strip, row) = value;
  *stage = 10 * round_index + value;
  tdm_release_lock(STAGE_LOCK);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const int round_count = atoi(arguments[1]);
  row_count = atoi(arguments[2]);
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  stage = (int*)map_pages("stage", 1);
  for (round_index = 1; round_index <= round_count; ++round_index) {
    Page* table = map_pages("table", 4 * TABLE_PAGE_COUNT) + OWNER_RANK * TABLE_PAGE_COUNT;
    Page* strip = map_pages("grid", 4 * STRIP_PAGE_COUNT) + OWNER_RANK * STRIP_PAGE_COUNT;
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
    for (int row = 0; rank == READER_RANK && row < row_count; ++row) {
      if (*get_column_cell(strip, row) != 0) puts("MISMATCH: an unwritten cell is not 0");
    }
    tdm_wait_barrier();

    if (rank == COLUMN_RANK) {
      set_stage(1, strip);
      wait_for_stage(3);
      set_stage(4, strip);
    } else if (rank == READER_RANK) {
      wait_for_stage(1);
      tdm_acquire_lock(COUNTER_LOCK);
      ++strip[COUNTER_PAGE].counter;
      tdm_release_lock(COUNTER_LOCK);
      set_stage(2, NULL);
    } else if (rank == OWNER_RANK) {
      wait_for_stage(2);
      write_shared_pages(table, strip, 3);
    } else {
      wait_for_stage(2);
      usleep(1500000);
      for (int page = -SCANNED_PAGE_COUNT; page < 0; ++page) {
        if (strip[page].cells[0] != 0) puts("MISMATCH: an unwritten cell is not 0");
      }
      set_stage(3, NULL);
      wait_for_stage(4);
      usleep(500000);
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
    /* A round has 8 barriers, so the fifth one is never a multiple of 4, at which homes move. */
    tdm_wait_barrier();
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  if (rank == 0) puts("finished");
  return 0;
}
