/* Self-checking jobs at the documented limits. Usage: limits
 * regions|cycles|heap|large_heap|locks|reductions */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

static int rank, rank_count;
#define REQUIRE(condition)                                                           \
  if (!(condition)) {                                                                \
    fprintf(stderr, "rank %d: line %d: %s failed: %s\n", rank, __LINE__, #condition, \
            tdm_get_error_message());                                                \
    exit(5);                                                                         \
  }

static void finish_round(int round) {
  REQUIRE(tdm_wait_barrier() == TDM_OK);
  if (rank == 0) printf("round %d\n", round);
}

static void check_regions(void) {
  enum { kRegionCount = 16384 };
  static char* addresses[kRegionCount];
  char name[256];
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < kRegionCount; ++index) {
      snprintf(name, sizeof name, "%0255d", index);
      REQUIRE(tdm_map_region(name, 100, (void**)&addresses[index]) == TDM_OK);
      REQUIRE(addresses[index][rank] == 0);
      addresses[index][rank] = 1 + round + rank;
    }
    void* address;
    REQUIRE(tdm_map_region("surplus", 1, &address) == TDM_ERROR_OUT_OF_MEMORY);
    finish_round(round);
    for (int index = 0; index < kRegionCount; ++index) {
      for (int other = 0; other < rank_count; ++other)
        REQUIRE(addresses[index][other] == 1 + round + other);
      snprintf(name, sizeof name, "%0255d", index);
      if (index % rank_count == rank) REQUIRE(tdm_free_region(name) == TDM_OK);
    }
    finish_round(round);
  }
}

/* Run it with a --memory-limit that holds only a few generations. */
static void check_cycles(void) {
  const long part_size = 8 << 20;
  for (int round = 1; round <= 40; ++round) {
    char* region;
    REQUIRE(tdm_map_region("scratch", part_size * rank_count, (void**)&region) == TDM_OK);
    for (long offset = 0; offset < part_size; offset += 999)
      REQUIRE(region[rank * part_size + offset] == 0);
    memset(region + rank * part_size, round, part_size);
    REQUIRE(tdm_wait_barrier() == TDM_OK);
    for (long offset = 0; offset < part_size * rank_count; offset += 999)
      REQUIRE(region[offset] == round);
    if (round % rank_count == rank) REQUIRE(tdm_free_region("scratch") == TDM_OK);
    finish_round(round);
  }
}

/* All ranks exhaust the heap. Each frees its neighbour's blocks, after which all of them fit again.
 */
static void check_heap(void) {
  enum { kArenaSize = 1 << 20, kBlockSize = 4096 - 32, kMaxCount = 1 << 13 };
  struct {
    long count;
    char* blocks[kMaxCount];
  } * lists;
  REQUIRE(tdm_map_region("lists", rank_count * sizeof *lists, (void**)&lists) == TDM_OK);
  REQUIRE(tdm_map_heap(kArenaSize) == TDM_OK);
  for (int round = 1; round <= 30; ++round) {
    const long previous_count = lists[rank].count;
    long count = 0;
    for (; tdm_allocate_memory(kBlockSize, (void**)&lists[rank].blocks[count]) == TDM_OK; ++count) {
      memset(lists[rank].blocks[count], round + rank, kBlockSize);
    }
    REQUIRE(count >= previous_count);
    lists[rank].count = count;
    REQUIRE(tdm_wait_barrier() == TDM_OK);
    long total_count = 0;
    for (int other = 0; other < rank_count; ++other) total_count += lists[other].count;
    REQUIRE(total_count >= 2L * rank_count * (kArenaSize / 4096 - 1));
    const int neighbour = (rank + round) % rank_count;
    for (long index = 0; index < lists[neighbour].count; ++index) {
      char* block = lists[neighbour].blocks[index];
      REQUIRE(block[0] == round + neighbour && block[kBlockSize - 1] == round + neighbour);
      REQUIRE(tdm_free_memory(block) == TDM_OK);
      if (index % 50 == round)
        REQUIRE(tdm_acquire_lock(1) == TDM_OK && tdm_release_lock(1) == TDM_OK);
    }
    finish_round(round);
  }
}

static void check_large_heap(void) {
  char** blocks;
  REQUIRE(tdm_map_region("blocks", 4096, (void**)&blocks) == TDM_OK);
  REQUIRE(tdm_map_heap(1UL << 40) == TDM_ERROR_OUT_OF_MEMORY &&
          tdm_map_heap(64UL << 30) == TDM_OK && tdm_free_memory(NULL) == TDM_OK);
  for (int round = 1; round <= 60; ++round) {
    REQUIRE(tdm_allocate_memory(1UL << 30, (void**)&blocks[rank]) == TDM_OK);
    for (long offset = 0; offset < 1L << 30; offset += 1 << 25) blocks[rank][offset] = round;
    REQUIRE(tdm_wait_barrier() == TDM_OK);
    for (long offset = 0; offset < 1L << 30; offset += 1 << 25)
      REQUIRE(blocks[(rank + 1) % rank_count][offset] == round);
    finish_round(round);
  }
}

/* Each rank holds 3,000 locks across a barrier, and finalizes with locks that the others await. */
static void check_locks(void) {
  enum { kLockCount = 3000 };
  int* counters;
  REQUIRE(tdm_map_region("counters", rank_count * kLockCount * sizeof(int), (void**)&counters) ==
          TDM_OK);
  for (int round = 0; round < 3; ++round) {
    const long first = (rank + round) % rank_count * kLockCount;
    for (long lock = first; lock < first + kLockCount; ++lock)
      REQUIRE(tdm_acquire_lock(lock) == TDM_OK && counters[lock]++ == round);
    finish_round(round);
    for (long lock = first; round < 2 && lock < first + kLockCount; ++lock)
      REQUIRE(tdm_release_lock(lock) == TDM_OK);
  }
  if (rank == 0) REQUIRE(tdm_acquire_lock(0) == TDM_OK && counters[0] == 3);
}

static void check_reductions(void) {
  for (int round = 1; round <= 60; ++round) {
    for (int slot = 0; slot < TDM_REDUCTION_SLOT_COUNT; ++slot) {
      // NOLINTNEXTLINE(bugprone-float-loop-counter)
      for (double value = 1e-300; value < 1e300; value *= 1e50)
        tdm_contribute_value(slot, TDM_SUM, rank == 0 ? value : rank == 1 ? -value : 0);
      for (int operation = 0; operation < 3; ++operation)
        tdm_contribute_value(slot, operation, slot + round + rank);
    }
    finish_round(round);
    for (int slot = 0; slot < TDM_REDUCTION_SLOT_COUNT; ++slot) {
      double minimum, maximum, sum;
      tdm_get_reduction(slot, TDM_MINIMUM, &minimum);
      tdm_get_reduction(slot, TDM_MAXIMUM, &maximum);
      tdm_get_reduction(slot, TDM_SUM, &sum);
      REQUIRE(minimum == slot + round && maximum == minimum + rank_count - 1 &&
              sum == (minimum + maximum) * rank_count / 2);
    }
  }
}

int main(int argc, char** argv) {
  if (argc != 2 || tdm_init_worker(TDM_RETURN_ERRORS) != TDM_OK) return 2;
  rank = tdm_get_rank();
  rank_count = tdm_get_worker_count();
  const struct {
    const char* name;
    void (*run)(void);
  } checks[] = {{"regions", check_regions}, {"cycles", check_cycles},
                {"heap", check_heap},       {"large_heap", check_large_heap},
                {"locks", check_locks},     {"reductions", check_reductions}};
  for (int index = 0; index < 6; ++index) {
    if (strcmp(argv[1], checks[index].name) == 0) checks[index].run();
  }
  REQUIRE(tdm_finalize_worker() == TDM_OK);
  if (rank == 0) puts("finished");
  return 0;
}
