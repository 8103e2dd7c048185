#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

static atomic_int has_finished;

static void* pass_barriers(void* unused) {
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) wait_for_script(1);
  tdm_wait_barrier();
  has_finished = 1;
  return unused;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1) {
    const int is_computing = strcmp(arguments[argument_count - 1], "computing") == 0;
    pthread_t thread;
    pthread_create(&thread, NULL, pass_barriers, NULL);
    while (is_computing && !has_finished) continue;
    pthread_join(thread, NULL);
    puts("result: finished");
  } else {
    pass_barriers(NULL);
  }
  return tdm_finalize_worker();
}
