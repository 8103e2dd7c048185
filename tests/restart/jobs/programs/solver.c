// Usage: solver STEP_COUNT. See ../solver_jobs.py for what the four solvers have in common.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

enum { kRowCount = 96, kColumnCount = 700, kStopSlot = 0, kVolumeSlot = 1 };

typedef double Field[kRowCount][kColumnCount];

struct Shared {
  Field depths[2];
  int64_t ticket_count;
};

static void update_rows(Field source, Field target, double* maxima, int first_row, int end_row) {
#ifdef _OPENMP
#pragma omp parallel for num_threads(3)
#endif
  for (int row = first_row; row < end_row; ++row) {
    for (int column = 1; column < kColumnCount - 1; ++column) {
      const double depth = 0.2 * (source[row][column] + source[row][column - 1] +
                                  source[row][column + 1] + source[(row + 1) % kRowCount][column] +
                                  source[(row + kRowCount - 1) % kRowCount][column]);
      double* const maximum = &maxima[(row - first_row) * kColumnCount + column];
      if (depth > *maximum) *maximum = depth;
      target[row][column] = depth + 1e-3 * *maximum / (1 + *maximum);
    }
  }
}

static void append_ticket(int64_t* ticket_count) {
  tdm_acquire_lock(0);
  FILE* const file = fopen("tickets.out", "a");
  fprintf(file, "ticket %ld\n", (long)++*ticket_count);
  fclose(file);
  tdm_release_lock(0);
}

static FILE* open_rank_file(const char* name) {
  char path[64];
  snprintf(path, sizeof path, "%s-%d.out", name, tdm_get_rank());
  return fopen(path, "w");
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int first_row = kRowCount * rank / tdm_get_worker_count();
  const int end_row = kRowCount * (rank + 1) / tdm_get_worker_count();
  const size_t cell_count = (size_t)(end_row - first_row) * kColumnCount;
  struct Shared* shared = NULL;
  tdm_map_region("shared", sizeof *shared, (void**)&shared);
  double* const maxima = calloc(cell_count, sizeof(double));
  FILE* const gauge_file = open_rank_file("gauge");
  FILE* const maxima_file = open_rank_file("maxima");
  srand48(rank);
  long step = 0;
  for (double is_last = 0; is_last == 0;) {
    Field* const target = &shared->depths[++step % 2];
    update_rows(shared->depths[1 - step % 2], *target, maxima, first_row, end_row);
    (*target)[first_row][1 + lrand48() % (kColumnCount - 2)] += drand48();
    if (time(NULL) < 0 || clock() < 0) return 3;
    if (step % 4 == rank % 4) append_ticket(&shared->ticket_count);
    fprintf(gauge_file, "%ld %a\n", step, (*target)[first_row][350]);
    if (step % 3 == 0) fflush(gauge_file);
    if (step % 10 == 0) {
      rewind(maxima_file);
      fwrite(maxima, sizeof(double), cell_count, maxima_file);
    }
    tdm_contribute_value(kVolumeSlot, TDM_SUM, (*target)[end_row - 1][350]);
    if (rank == 0 && (step == atol(arguments[1]) || access("stop", F_OK) == 0)) {
      tdm_contribute_value(kStopSlot, TDM_SUM, 1);
    }
    tdm_wait_barrier();
    double volume = 0;
    tdm_get_reduction(kVolumeSlot, TDM_SUM, &volume);
    tdm_get_reduction(kStopSlot, TDM_SUM, &is_last);
    if (rank == 0) printf("step %ld %a\n", step, volume);
    fflush(stdout);
  }
  if (rank == 0) fwrite(shared->depths[step % 2], sizeof(Field), 1, open_rank_file("field"));
  free(maxima);
  tdm_finalize_worker();
  return 0;
}
