/* Usage: grid_scans GRID_MIB STEP_COUNT SCAN_INTERVAL [plain|tiled [OUTPUT_PATH]]
 * In each step, every rank updates its row strip of a grid. After every SCAN_INTERVAL steps, and
 * after tdm_finalize_worker, rank 0 reads and checks the whole grid, and writes it to OUTPUT_PATH.
 * It prints a line for each eighth of a scan. While the file pause.STEP exists, it waits after that
 * step's scan; the step of the last scan is STEP_COUNT + 1. A wrong cell ends the job with
 * status 3. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <tidemark/tiles.h>
#include <time.h>
#include <unistd.h>

/* A row has 1 MiB. */
enum { COLUMN_COUNT = 131072, BATCH_ROW_COUNT = 8, PROGRESS_LINE_COUNT = 8 };

static size_t row_count;
static int is_tiled;
static double* grid;
static const char* output_path;

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

static double get_increment(size_t index) { return (double)(index % 1000003 + 1); }

/* Returns `count` rows from `first_row`. */
static const double* read_rows(size_t first_row, size_t count) {
  static double batch[BATCH_ROW_COUNT * COLUMN_COUNT];
  if (!is_tiled) return grid + first_row * COLUMN_COUNT;
  const tdm_slice slices[] = {{first_row, first_row + count, 1}, {0, COLUMN_COUNT, 1}};
  tdm_gather_cells(grid, slices, batch, count * COLUMN_COUNT * sizeof(double));
  return batch;
}

static void scan_grid(long scan_step, long update_count) {
  const double start_seconds = get_seconds();
  const int output = output_path ? open(output_path, O_WRONLY | O_CREAT | O_TRUNC, 0644) : -1;
  size_t line_count = 0;
  for (size_t row = 0; row < row_count; row += BATCH_ROW_COUNT) {
    const size_t count = row_count - row < BATCH_ROW_COUNT ? row_count - row : BATCH_ROW_COUNT;
    const double* cells = read_rows(row, count);
    for (size_t index = 0; index < count * COLUMN_COUNT; ++index) {
      if (cells[index] == (double)update_count * get_increment(row * COLUMN_COUNT + index))
        continue;
      printf("WRONG: cell %zu is %.0f in scan %ld\n", row * COLUMN_COUNT + index, cells[index],
             scan_step);
      exit(3);
    }
    const ssize_t size = (ssize_t)(count * COLUMN_COUNT * sizeof(double));
    if (output_path && write(output, cells, size) != size) perror(output_path), exit(4);
    if ((row + count) * PROGRESS_LINE_COUNT / row_count == line_count) continue;
    line_count = (row + count) * PROGRESS_LINE_COUNT / row_count;
    printf("SCAN %ld: %zu of %zu MiB\n", scan_step, row + count, row_count);
  }
  if (output_path) close(output);
  printf("SCAN %ld is exact, after %.1f s\n", scan_step, get_seconds() - start_seconds);
  char pause_path[32];
  snprintf(pause_path, sizeof pause_path, "pause.%ld", scan_step);
  while (access(pause_path, F_OK) == 0) usleep(50000);
}

int main(int argc, char** argv) {
  if (argc < 4) return 2;
  row_count = (size_t)atol(argv[1]);
  const long step_count = atol(argv[2]), scan_interval = atol(argv[3]);
  is_tiled = argc > 4 && strcmp(argv[4], "tiled") == 0;
  output_path = argc > 5 ? argv[5] : NULL;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  const size_t begin = row_count * rank / worker_count, end = row_count * (rank + 1) / worker_count;
  if (is_tiled) {
    const tdm_tile_dimension dimensions[] = {{.extent = row_count, .begin = begin, .end = end},
                                             {.extent = COLUMN_COUNT, .end = COLUMN_COUNT}};
    const tdm_tiling* tiling;
    tdm_declare_tiling("rows", 2, dimensions, 0, &tiling);
    tdm_map_tiled_array("grid", tiling, TDM_REAL, sizeof(double), (void**)&grid);
  } else {
    tdm_map_region("grid", row_count * COLUMN_COUNT * sizeof(double), (void**)&grid);
  }
  const double start_seconds = get_seconds();
  for (long step = 1; step <= step_count; ++step) {
    for (size_t index = begin * COLUMN_COUNT; index < end * COLUMN_COUNT; ++index)
      grid[index] += get_increment(index);
    tdm_wait_barrier();
    if (rank == 0 && (step % 10 == 0 || step == 1))
      printf("STEP %ld at %.1f s\n", step, get_seconds() - start_seconds);
    if (step % scan_interval != 0) continue;
    if (rank == 0) scan_grid(step, step);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  if (rank != 0) return 0;
  scan_grid(step_count + 1, step_count);
  puts("RESULT exact");
  return 0;
}
