/* Rank 1 runs a thread, and prints a line while it has a large temporary buffer. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { kBufferSize = 1100 << 20 };

static void* fill_buffer(void* buffer) { return memset(buffer, 1, kBufferSize); }

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    char* buffer = malloc(kBufferSize);
    pthread_t thread;
    pthread_create(&thread, NULL, fill_buffer, buffer);
    pthread_join(thread, NULL);
    printf("result: %d\n", buffer[kBufferSize - 1]);
    fflush(stdout);
    free(buffer);
  }
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
