/* Replaces GCC's omp.h, which clang-tidy does not find. */
#pragma once

int omp_get_thread_num(void);
int omp_get_num_threads(void);
