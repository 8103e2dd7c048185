/* Two column strips of a tiled array. Rank 0 records a gauge after each step, as it did before the
 * array was tiled, and writes the series at the end. The gauge is in rank 1's tile. The control
 * reads it with tdm_gather_cells. */
#include <stdio.h>
#include <string.h>
#include <tidemark/tiles.h>

enum { kRowCount = 200, kColumnCount = 300, kStepCount = 20, kGaugeRow = 100, kGaugeColumn = 200 };

int main(int argument_count, char** arguments) {
  const int is_control = argument_count > 1 && strcmp(arguments[1], "control") == 0;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank();
  const tdm_tile_dimension dimensions[] = {{.extent = kRowCount, .end = kRowCount},
                                           {.extent = kColumnCount,
                                            .begin = rank * kColumnCount / 2,
                                            .end = (rank + 1) * kColumnCount / 2,
                                            .halo_width = 1}};
  const tdm_tiling* tiling;
  tdm_declare_tiling("grid", 2, dimensions, 0, &tiling);
  double(*depth)[kColumnCount];
  tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), (void**)&depth);

  double series[kStepCount];
  for (int step = 0; step < kStepCount; ++step) {
    for (size_t row = 0; row < kRowCount; ++row) {
      for (size_t column = dimensions[1].begin; column < dimensions[1].end; ++column)
        depth[row][column] += 1;
    }
    tdm_wait_barrier();
    double volume = 0;
    for (size_t row = 0; row < kRowCount; ++row) {
      for (size_t column = dimensions[1].begin; column < dimensions[1].end; ++column)
        volume += depth[row][column];
    }
    tdm_contribute_value(0, TDM_SUM, volume);
    if (rank == 0 && is_control) {
      const tdm_slice gauge[] = {{kGaugeRow, kGaugeRow + 1, 1},
                                 {kGaugeColumn, kGaugeColumn + 1, 1}};
      tdm_gather_cells(depth, gauge, &series[step], sizeof(double));
    } else if (rank == 0) {
      series[step] = depth[kGaugeRow][kGaugeColumn];
    }
    tdm_wait_barrier();
  }
  if (rank == 0) {
    FILE* file = fopen("gauge.bin", "wb");
    if (file == NULL || fwrite(series, sizeof series, 1, file) != 1 || fclose(file) != 0) return 3;
  }
  tdm_finalize_worker();
}
