/* Checks the iterations, the chunks and the last values of loops whose schedule Tidemark replaces.
 * It exits with 3 at the first difference. */
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

/* clang-tidy has no omp.h. */
int omp_get_thread_num(void);
void omp_set_schedule(int kind, int chunk_size);
void omp_set_max_active_levels(int count);

enum { kThreadCount = 3, kMaxCount = 100, kChunkSize = 4 };
enum { kStaticKind = 1, kDynamicKind, kGuidedKind, kAutomaticKind };

static int visit_counts[kMaxCount];
static int owners[kMaxCount];
/* It hides the bounds from the compiler, which then selects other functions of the runtime. */
static volatile int zero;

static void require_condition(int condition, int line) {
  if (condition) return;
  fprintf(stderr, "the loop in line %d is wrong\n", line);
  exit(3);
}

static void visit_iteration(long number) {
  require_condition(number >= 0 && number < kMaxCount, 0);
  ++visit_counts[number];
  owners[number] = omp_get_thread_num();
}

/* With `chunk_size` 0, any thread may have run an iteration. */
static void check_visits(int count, int chunk_size, int line) {
  for (int number = 0; number < kMaxCount; ++number) {
    require_condition(visit_counts[number] == (number < count), line);
    if (chunk_size != 0 && number < count)
      require_condition(owners[number] == number / chunk_size % kThreadCount, line);
  }
  memset(visit_counts, 0, sizeof visit_counts);
}

/* NOLINTBEGIN(bugprone-macro-parentheses): a clause has none. */
#define PRAGMA(text) _Pragma(#text)

/* Runs `count` iterations from `first`, as a combined construct and inside a region. */
#define CHECK_LOOP(clause, chunk_size, Type, first, comparison, step, count)           \
  do {                                                                                 \
    const Type begin = (first), end = (Type)((first) + (Type)(step) * (count));        \
    Type last = begin;                                                                 \
    PRAGMA(omp parallel for num_threads(kThreadCount) clause)                          \
    for (Type index = (first); index comparison end; index += (step))                  \
      visit_iteration((long)((step) > 0 ? index - begin : begin - index) / abs(step)); \
    check_visits(count, chunk_size, __LINE__);                                         \
    PRAGMA(omp parallel num_threads(kThreadCount))                                     \
    PRAGMA(omp for clause lastprivate(last))                                           \
    for (Type index = begin + zero; index comparison end; index += (step)) {           \
      visit_iteration((long)((step) > 0 ? index - begin : begin - index) / abs(step)); \
      last = index;                                                                    \
    }                                                                                  \
    check_visits(count, chunk_size, __LINE__);                                         \
    require_condition((count) == 0 || (Type)(last + (step)) == end, __LINE__);         \
  } while (0)

#define CHECK_SCHEDULE(clause, chunk_size)                                            \
  do {                                                                                \
    CHECK_LOOP(clause, chunk_size, int, 0, <, 1, 0);                                  \
    CHECK_LOOP(clause, chunk_size, int, -5, <, 1, 2);                                 \
    CHECK_LOOP(clause, chunk_size, int, 50, >, -3, 99);                               \
    CHECK_LOOP(clause, chunk_size, int, INT_MAX - 97, <, 1, 97);                      \
    CHECK_LOOP(clause, chunk_size, unsigned, UINT_MAX - 400, <, 2, 98);               \
    CHECK_LOOP(clause, chunk_size, long, LONG_MIN + 1000, >, -7, 50);                 \
    CHECK_LOOP(clause, chunk_size, unsigned long long, ULLONG_MAX - 1000, <, 5, 100); \
    CHECK_LOOP(clause, chunk_size, unsigned long long, LONG_MAX + 9ULL, >, -1, 25);   \
  } while (0)
/* NOLINTEND(bugprone-macro-parentheses) */

static void check_dynamic_schedule(void) {
  CHECK_SCHEDULE(schedule(dynamic, kChunkSize), kChunkSize);
}

static void check_guided_schedule(void) { CHECK_SCHEDULE(schedule(guided), 0); }

static void check_runtime_schedule(int kind, int chunk_size) {
  omp_set_schedule(kind, chunk_size);
  CHECK_SCHEDULE(schedule(runtime), chunk_size);
}

/* Both loops must give an iteration to the same thread. */
static void check_static_blocks(int count) {
  int expected_owners[kMaxCount];
  omp_set_schedule(kStaticKind, 0);
#pragma omp parallel num_threads(kThreadCount)
  {
#pragma omp for schedule(static)
    for (int index = 0; index < count; ++index) expected_owners[index] = omp_get_thread_num();
#pragma omp for schedule(runtime)
    for (int index = 0; index < count; ++index) visit_iteration(index);
  }
  check_visits(count, 0, __LINE__);
  require_condition(memcmp(owners, expected_owners, count * sizeof(int)) == 0, __LINE__);
}

/* For these clauses, GCC puts a barrier between the loop's start and its first chunk. */
static void check_barrier_before_chunks(void) {
  int last = -1, linear = 0;
#pragma omp parallel for num_threads(kThreadCount) schedule(dynamic) firstprivate(last) \
    lastprivate(last)
  for (int index = 0; index < kMaxCount; ++index) visit_iteration(last = index);
  check_visits(kMaxCount, 1, __LINE__);
#pragma omp parallel for num_threads(kThreadCount) schedule(dynamic) linear(linear)
  for (int index = 0; index < kMaxCount; ++index) visit_iteration(linear++);
  check_visits(kMaxCount, 1, __LINE__);
  require_condition(last == kMaxCount - 1 && linear == kMaxCount, __LINE__);
}

static void check_nested_loops(int max_active_level_count) {
  omp_set_max_active_levels(max_active_level_count);
#pragma omp parallel for num_threads(kThreadCount) schedule(dynamic)
  for (int row = 0; row < 10; ++row) {
#pragma omp parallel for num_threads(2) schedule(dynamic)
    for (int column = 0; column < 5; ++column) visit_iteration(10 * row + column);
#pragma omp parallel num_threads(2) if (row % 2 == 0)
#pragma omp for schedule(dynamic)
    for (int column = 5 + zero; column < 10; ++column) visit_iteration(10 * row + column);
  }
  check_visits(100, 0, __LINE__);
}

/* With OMP_CANCELLATION, the first loop has chunks left. */
static void check_loop_after_cancellation(void) {
  int last_value = 0;
#pragma omp parallel num_threads(kThreadCount)
  {
#pragma omp cancel parallel if (zero)
#pragma omp for schedule(dynamic)
    for (int index = 0; index < kMaxCount; ++index) {
#pragma omp cancel for
    }
    /* GCC starts this loop through a function that has no wrapper. */
#pragma omp for schedule(dynamic) lastprivate(conditional : last_value)
    for (int index = 0; index < kMaxCount; ++index) {
      visit_iteration(index);
      if (index == 7) last_value = index;
    }
  }
  check_visits(kMaxCount, 0, __LINE__);
  require_condition(last_value == 7, __LINE__);
}

int main(void) {
  if (tdm_init_worker(0) != TDM_OK) return 1;
  check_dynamic_schedule();
  check_guided_schedule();
  check_runtime_schedule(kStaticKind, 2);
  check_runtime_schedule(kDynamicKind, 5);
  check_runtime_schedule(kGuidedKind, 0);
  check_runtime_schedule(kAutomaticKind, 0);
  for (int count = 1; count < 9; ++count) check_static_blocks(count);
  check_barrier_before_chunks();
  check_nested_loops(1);
  check_nested_loops(2);
  check_loop_after_cancellation();
  return tdm_finalize_worker();
}
