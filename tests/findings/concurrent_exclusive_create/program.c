/* All ranks try to create each of 1,500 paths, in turn with open(O_EXCL) and mkdir(), and to remove
 * those of the previous step. Rank 0 prints the numbers of successful calls. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 30, kPathsPerStep = 50 };

static int create_path(int index) {
  char path[32];
  snprintf(path, sizeof path, "claim-%d", index);
  if (index % 2 == 0) return mkdir(path, 0777) == 0;
  return close(open(path, O_WRONLY | O_CREAT | O_EXCL, 0666)) == 0;
}

static int remove_path(int index) {
  char path[32];
  snprintf(path, sizeof path, "claim-%d", index);
  return (index % 2 == 0 ? rmdir(path) : unlink(path)) == 0;
}

int main(void) {
  tdm_init_worker(0);
  int creation_count = 0, removal_count = 0;
  for (int step = 0; step <= kStepCount; ++step) {
    tdm_wait_barrier();
    for (int index = step * kPathsPerStep; index < (step + 1) * kPathsPerStep; ++index) {
      if (step < kStepCount) creation_count += create_path(index);
      if (step > 0) removal_count += remove_path(index - kPathsPerStep);
    }
  }
  tdm_contribute_value(0, TDM_SUM, creation_count);
  tdm_contribute_value(1, TDM_SUM, removal_count);
  tdm_wait_barrier();
  double counts[2];
  for (int index = 0; index < 2; ++index) tdm_get_reduction(index, TDM_SUM, &counts[index]);
  if (tdm_get_rank() == 0) {
    FILE* result = fopen("result", "w");
    fprintf(result, "%.0f %.0f", counts[0], counts[1]);
    fclose(result);
  }
  return tdm_finalize_worker();
}
