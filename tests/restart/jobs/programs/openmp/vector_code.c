/* Atomic instructions among those of AVX-512, for decoder_test.py. It never runs. */
#include <stdint.h>

static long total_count;

long update_cells(double* restrict depths, const float* restrict levels, const int* indices,
                  uint8_t* restrict flags, short* short_count, int cell_count) {
  float sum = 0;
  long old_count = 0;
#pragma omp parallel for simd reduction(+ : sum)
  for (int index = 0; index < cell_count; ++index) {
    const float level = levels[indices[index]];
    if (level > 0) depths[index] = __builtin_sqrt(depths[index]) / level + (double)(long)level;
    flags[index] = (flags[index] ^ (flags[index] >> 3)) | (depths[index] > 1);
    sum += level < 1 ? __builtin_floorf(level) : -level;
  }
#pragma omp atomic capture
  old_count = total_count++;
#pragma omp atomic
  *short_count *= 3;
  /* The immediate has the bytes of LOCK CMPXCHG. */
  return (old_count + (long)sum) * 0x11b10ff0;
}
