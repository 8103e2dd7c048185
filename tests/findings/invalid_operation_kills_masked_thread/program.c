/* A thread that accesses no shared memory blocks all signals, and compares a NaN. In the control it
 * blocks none. */
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <tidemark/tiles.h>

enum { kTileWidth = 32 };

static void* print_gauge(void* mode) {
  sigset_t signals;
  sigfillset(&signals);
  if (strcmp(mode, "control") != 0) pthread_sigmask(SIG_BLOCK, &signals, NULL);
  const volatile double missing_level = NAN;
  printf("RESULT %s\n", missing_level > 0 ? "wet" : "dry");
  return NULL;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  tdm_init_worker(0);
  const int begin = tdm_get_rank() * kTileWidth;
  const tdm_tile_dimension dimension = {
      .extent = 2 * kTileWidth, .begin = begin, .end = begin + kTileWidth};
  const tdm_tiling* tiling;
  void* depth;
  tdm_declare_tiling("grid", 1, &dimension, 0, &tiling);
  tdm_map_tiled_array("depth", tiling, TDM_REAL, sizeof(double), &depth);
  pthread_t thread;
  pthread_create(&thread, NULL, print_gauge, arguments[1]);
  pthread_join(thread, NULL);
  tdm_wait_barrier();
  tdm_finalize_worker();
  return 0;
}
