// Rank 0 appends one line per step to gauge.txt. A child, which stands for a plot, runs from step
// 10 to step 60.
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kStepCount = 160, kFirstChildStep = 10, kLastChildStep = 60 };

int main(void) {
  pid_t child_id = 0;
  tdm_init_worker(0);
  for (int step = 0; step < kStepCount; ++step) {
    usleep(100000);
    tdm_wait_barrier();
    if (tdm_get_rank() != 0) continue;
    if (step == kFirstChildStep && (child_id = fork()) == 0)
      _exit(execlp("sleep", "sleep", "5", NULL));
    if (step == kLastChildStep && waitpid(child_id, NULL, 0) != child_id) return 3;
    FILE* file = fopen("gauge.txt", "a");
    if (file == NULL || fprintf(file, "%d\n", step) < 0 || fclose(file) != 0) return 3;
  }
  tdm_finalize_worker();
}
