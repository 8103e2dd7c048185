// A feature is a library that solver.c loads. It defines any of the hooks below, which run on every
// rank. In Fortran they are procedures with bind(c), whose integer has the attribute `value`.
//
// A feature shows what it has observed through the result of run_step(), the standard streams, or
// files in the working directory. Its lines start with "rank R ", so that their order is compared.
// It does not depend on the step or the kind of the fault, because random combinations vary them.
#ifndef TIDEMARK_TESTS_CONTRACT_FEATURE_H
#define TIDEMARK_TESTS_CONTRACT_FEATURE_H

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "crash_points.h"

#ifdef __cplusplus
extern "C" {
#endif

// The text after the path in the row's `features`. The solver sets it before the first hook.
__attribute__((weak)) const char* feature_variant;

// Runs before tdm_init_worker.
void prepare_process(void);
// Runs after tdm_init_worker.
void start_rank(void);
// `step` counts from 1. The result enters the shared memory, and so every rank's log and output.
int run_step(int step);
// Runs before tdm_finalize_worker.
void finish_rank(void);
// Runs after tdm_finalize_worker.
void end_process(void);

static inline int is_variant(const char* name) { return strcmp(feature_variant, name) == 0; }

// Exits with 3 unless `condition` holds.
#define REQUIRE(condition) ((condition) ? (void)0 : (perror("failed: " #condition), exit(3)))

#ifdef __cplusplus
}
#endif

#endif
