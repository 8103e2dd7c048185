/* Counts the distinct tiles of an input directory, with a barrier after every 400. */
#include <dirent.h>
#include <pthread.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kTileCount = 4000, kTilesPerStep = 400 };

static int visit_counts[kTileCount];

static void* visit_tiles(void* directory) {
  const struct dirent* entry = NULL;
  for (int count = 0; count < kTilesPerStep && (entry = readdir(directory)) != NULL; ++count) {
    if (entry->d_name[0] != '.') ++visit_counts[atoi(entry->d_name)];
  }
  return NULL;
}

int main(int argument_count, char** arguments) {
  tdm_init_worker(0);
  DIR* directory = opendir("local/tiles");
  for (int step = 0; step < 2 * kTileCount / kTilesPerStep; ++step) {
    if (strcmp(arguments[argument_count - 1], "second_thread") == 0) {
      pthread_t thread;
      pthread_create(&thread, NULL, visit_tiles, directory);
      pthread_join(thread, NULL);
    } else {
      visit_tiles(directory);
    }
    tdm_wait_barrier();
    if (step == 2) wait_for_script(tdm_get_rank() == 1);
  }
  int tile_count = 0;
  for (int index = 0; index < kTileCount; ++index) tile_count += visit_counts[index] == 1;
  if (tdm_get_rank() == 1) printf("result: %d tiles\n", tile_count);
  return tdm_finalize_worker();
}
