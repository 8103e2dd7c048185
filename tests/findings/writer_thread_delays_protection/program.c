/* A thread of rank 1 writes the output of the first steps. The last output can overlap barriers. */
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kOutputCount = 20, kOverlappedStepCount = 10, kLaterStepCount = 200 };

static atomic_int should_continue;

static void* write_output(void* path) {
  static char field[1 << 20];
  const int descriptor = open(path, O_WRONLY | O_CREAT, 0600);
  while (pwrite(descriptor, field, sizeof field, 0) > 0 && should_continue) continue;
  close(descriptor);
  return NULL;
}

int main(int argument_count, char** arguments) {
  const int has_overlap = strcmp(arguments[argument_count - 1], "trigger") == 0;
  tdm_init_worker(0);
  const int is_writer = tdm_get_rank() == 1;
  for (int index = 1; index <= kOutputCount; ++index) {
    pthread_t thread = 0;
    should_continue = has_overlap && index == kOutputCount;
    if (is_writer) pthread_create(&thread, NULL, write_output, "field");
    for (int step = 0; should_continue && step < kOverlappedStepCount; ++step) tdm_wait_barrier();
    should_continue = 0;
    if (is_writer) pthread_join(thread, NULL);
    tdm_wait_barrier();
  }
  for (int step = 0; step < kLaterStepCount; ++step) {
    usleep(20000);
    tdm_wait_barrier();
  }
  wait_for_script(is_writer);
  return tdm_finalize_worker();
}
