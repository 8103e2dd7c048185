/* Rank 1 runs a thread, and prints a line while it has a temporary buffer of 200 MiB. */
#include <pthread.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kBufferSize = 200 << 20, kLaterBarrierCount = 10 };

static void* fill_buffer(void* buffer) { return memset(buffer, 1, kBufferSize); }

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    char* buffer = malloc(kBufferSize);
    pthread_t thread;
    pthread_create(&thread, NULL, fill_buffer, buffer);
    pthread_join(thread, NULL);
    if (strcmp(arguments[argument_count - 1], "printing") == 0) {
      printf("result: %d\n", buffer[kBufferSize - 1]);
      fflush(stdout);
    }
    free(buffer);
  }
  for (int count = 0; count < kLaterBarrierCount; ++count) tdm_wait_barrier();
  wait_for_script(tdm_get_rank() == 1);
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
