/* Processes each tile of an input directory, with a barrier after every 400. */
#include <dirent.h>
#include <string.h>
#include <tidemark/tidemark.h>

#include "scenarios.h"

enum { kTileCount = 4000, kTilesPerStep = 400 };

int main(int argument_count, char** arguments) {
  static int visit_counts[kTileCount];
  tdm_init_worker(0);
  DIR* directory = opendir("local/tiles");
  for (int step = 0; step < 2 * kTileCount / kTilesPerStep; ++step) {
    const struct dirent* entry = NULL;
    for (int count = 0; count < kTilesPerStep && (entry = readdir(directory)) != NULL; ++count) {
      if (entry->d_name[0] != '.') ++visit_counts[atoi(entry->d_name)];
    }
    if (strcmp(arguments[argument_count - 1], "seekdir") == 0) {
      seekdir(directory, telldir(directory));
    }
    tdm_wait_barrier();
    if (step == 2) wait_for_script(tdm_get_rank() == 1);
  }
  int skipped_count = 0;
  int repeated_count = 0;
  for (int index = 0; index < kTileCount; ++index) {
    skipped_count += visit_counts[index] == 0;
    repeated_count += visit_counts[index] > 1;
  }
  if (tdm_get_rank() == 1)
    printf("result: %d skipped, %d repeated\n", skipped_count, repeated_count);
  return tdm_finalize_worker();
}
