/* Each rank copies the rows of its tile to a private array with the BLAS routine of argv[1]. */
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tiles.h>

enum { ROW_COUNT = 16, COLUMN_COUNT = 101 };

typedef void CopyFunction(const int* count, const float* source, const int* source_stride,
                          float* destination, const int* destination_stride);

int main(int argument_count, char** arguments) {
  void* library = argument_count == 2 ? dlopen(arguments[1], RTLD_NOW) : NULL;
  if (library == NULL) return 77;
  CopyFunction* copy_vector = (CopyFunction*)dlsym(library, "scopy_");
  tdm_init_worker(0);
  const size_t begin = COLUMN_COUNT * tdm_get_rank() / tdm_get_worker_count();
  const size_t end = COLUMN_COUNT * (tdm_get_rank() + 1) / tdm_get_worker_count();
  const tdm_tile_dimension dimensions[] = {{.extent = ROW_COUNT, .end = ROW_COUNT},
                                           {.extent = COLUMN_COUNT, .begin = begin, .end = end}};
  const tdm_tiling* tiling;
  tdm_declare_tiling("grid", 2, dimensions, 0, &tiling);
  float* depth;
  tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(float), (void**)&depth);
  const int count = (int)(end - begin);
  const int stride = 1;
  float* copy = malloc(count * sizeof(float));
  for (size_t row = 0; row < ROW_COUNT; ++row) {
    for (size_t column = begin; column < end; ++column) depth[row * COLUMN_COUNT + column] = 1;
    copy_vector(&count, depth + row * COLUMN_COUNT + begin, &stride, copy, &stride);
    for (int index = 0; index < count; ++index) tdm_contribute_value(0, TDM_SUM, copy[index]);
  }
  tdm_wait_barrier();
  double sum;
  tdm_get_reduction(0, TDM_SUM, &sum);
  if (tdm_get_rank() == 0) printf("RESULT %g\n", sum);
  free(copy);
  tdm_finalize_worker();
}
