// Usage: rotate_files REMOVES_FILES. In each step, rank 0 writes a frame, and removes the frame of
// 200 steps earlier.
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kKeptFrameCount = 200, kFrameSize = 256 << 10 };

static char frame[kFrameSize];

int main(int argc, char** argv) {
  char path[100];
  tdm_init_worker(0);
  for (int step = 0;; ++step) {
    if (tdm_get_rank() == 0 && (step < kKeptFrameCount || atoi(argv[1]))) {
      snprintf(path, sizeof path, "frame-%06d", 999999 - step);
      FILE* file = fopen(path, "w");
      if (file == NULL || fwrite(frame, sizeof frame, 1, file) != 1 || fclose(file) != 0) return 3;
      snprintf(path, sizeof path, "frame-%06d", 999999 - step + kKeptFrameCount);
      if (step >= kKeptFrameCount && unlink(path) != 0) return 3;
    }
    if (tdm_get_rank() == 0 && step == kKeptFrameCount) puts("ready"), fflush(stdout);
    if (step >= kKeptFrameCount) usleep(20000);
    tdm_wait_barrier();
  }
}
