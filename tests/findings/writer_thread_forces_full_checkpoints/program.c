/* Each rank has 32 MiB of constant private memory, and starts a thread in each step. With an
 * argument, that thread writes the step's output. Rank 0 prints its written bytes. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>

enum { kStepCount = 10, kCellCount = 4 << 20 };

static long terrain[kCellCount];

static long read_written_size(void) {
  char line[64] = "";
  FILE* file = fopen("/proc/self/io", "r");
  while (fgets(line, sizeof line, file) != NULL && strncmp(line, "wchar:", 6) != 0) continue;
  fclose(file);
  return strtol(line + 6, NULL, 10);
}

static void* write_output(void* path) {
  if (path == NULL) return NULL;
  FILE* file = fopen(path, "w");
  fprintf(file, "%ld\n", terrain[random() % kCellCount]);
  fclose(file);
  return NULL;
}

int main(int argc, char** argv) {
  for (int index = 0; index < kCellCount; ++index) terrain[index] = random();
  tdm_init_worker(0);
  long first_size = 0;
  for (int step = -2; step < kStepCount; ++step) {
    if (step == 0) first_size = read_written_size();
    pthread_t thread;
    pthread_create(&thread, NULL, write_output, argv[1]);
    pthread_join(thread, NULL);
    if (argc == 1) write_output("depth");
    tdm_wait_barrier();
  }
  const long step_size = (read_written_size() - first_size) / kStepCount;
  if (tdm_get_rank() == 0) printf("%ld KiB per step\n", step_size >> 10);
  return tdm_finalize_worker();
}
