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

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* table;
  tdm_map_region("table", sizeof(long) * PAGE_COUNT * WORDS_PER_PAGE, (void**)&table);
  for (long page = 0; rank == 0 && page < PAGE_COUNT; ++page)
    table[page * WORDS_PER_PAGE] = page + 1;
  tdm_wait_barrier();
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
  tdm_wait_barrier();
  if (rank < atoi(arguments[1])) printf("process %d\n", getpid());
  sleep(3);
  tdm_wait_barrier();
  if (rank == 0) puts("correct result");
  tdm_finalize_worker();
}
