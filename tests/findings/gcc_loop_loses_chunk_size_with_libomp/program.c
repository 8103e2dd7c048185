/* Both loops rely on their chunk size, as the OpenMP specification permits. It prints the number of
 * wrong cells. */
#include <stdio.h>
#include <tidemark/tidemark.h>

int omp_get_thread_num(void);
int omp_get_num_threads(void);
void omp_set_schedule(int kind, int chunk_size);

enum { kColumnCount = 100, kCellCount = 7 * kColumnCount, kStaticKind = 1 };

static int row_sums[kCellCount], owners[kCellCount];

int main(void) {
  tdm_init_worker(0);
  int team_size = 0;
  omp_set_schedule(kStaticKind, 2);
#pragma omp parallel
  {
    /* One chunk is one row, so one thread computes the prefix sums of a row. */
    int sum = 0;
#pragma omp for schedule(dynamic, kColumnCount)
    for (int cell = 0; cell < kCellCount; ++cell) {
      if (cell % kColumnCount == 0) sum = 0;
      row_sums[cell] = ++sum;
    }
#pragma omp for schedule(runtime)
    for (int cell = 0; cell < kCellCount; ++cell) owners[cell] = omp_get_thread_num();
#pragma omp master
    team_size = omp_get_num_threads();
  }
  int wrong_sum_count = 0, wrong_owner_count = 0;
  for (int cell = 0; cell < kCellCount; ++cell) {
    wrong_sum_count += row_sums[cell] != cell % kColumnCount + 1;
    wrong_owner_count += owners[cell] != cell / 2 % team_size;
  }
  printf("%d wrong sums, %d wrong owners\n", wrong_sum_count, wrong_owner_count);
  return tdm_finalize_worker();
}
