#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

enum {
  PAGE_COUNT = 1024,
  WORDS_PER_PAGE = 512,
  RUNS_PER_INTERVAL = 25,
  MAX_RUN_LENGTH = 40,
  DURATION_SECONDS = 15
};

enum { OWN_PAGE_COUNT = 8, EARLY_STEP_COUNT = 40, LATE_STEP_COUNT = 10 };

static void run_steps(long* counters, int step_count) {
  for (int step = 0; step < step_count; ++step) {
    for (int page = 0; page < OWN_PAGE_COUNT; ++page) ++counters[page * WORDS_PER_PAGE];
    usleep(50000);
    tdm_wait_barrier();
  }
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* table;
  tdm_map_region("table", sizeof(long) * PAGE_COUNT * WORDS_PER_PAGE, (void**)&table);
  for (long page = 0; rank == 0 && page < PAGE_COUNT; ++page)
    table[page * WORDS_PER_PAGE] = page + 1;
  long* counters;
  const long counter_page_count = (long)tdm_get_worker_count() * OWN_PAGE_COUNT;
  tdm_map_region("counters", sizeof(long) * counter_page_count * WORDS_PER_PAGE, (void**)&counters);
  long* own_counters = counters + rank * OWN_PAGE_COUNT * WORDS_PER_PAGE;
  run_steps(own_counters, EARLY_STEP_COUNT); /* The audits pass during these steps. */
  if (rank < atoi(arguments[1])) {
    srandom(rank + 1);
    for (const time_t end_time = time(NULL) + DURATION_SECONDS; time(NULL) < end_time;) {
      for (int run = 0; run < RUNS_PER_INTERVAL; ++run) {
        const long length = 1 + random() % MAX_RUN_LENGTH,
                   first_page = random() % (PAGE_COUNT - length);
        for (long page = first_page; page < first_page + length; ++page) {
          if (table[page * WORDS_PER_PAGE] != page + 1) return puts("wrong result"), 3;
        }
      }
      tdm_acquire_lock(rank);
      tdm_release_lock(rank);
    }
  }
  run_steps(own_counters, LATE_STEP_COUNT);
  if (rank < atoi(arguments[1])) printf("process %d\n", getpid());
  sleep(3);
  tdm_wait_barrier();
  for (long page = 0; rank == 0 && page < counter_page_count; ++page) {
    if (counters[page * WORDS_PER_PAGE] != EARLY_STEP_COUNT + LATE_STEP_COUNT)
      return puts("wrong result"), 3;
  }
  if (rank == 0) puts("correct result");
  tdm_finalize_worker();
}
