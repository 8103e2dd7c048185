#include <fcntl.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"
#include "scenarios.h"

/* Creates the directory `marker_path` after a checkpoint, and waits for the script's `flag_name`.
 */
static void wait_for_mount(const char* marker_path, const char* flag_name) {
  /* The next commit takes a checkpoint. */
  alarm(0);
  tdm_wait_barrier();
  mkdir(marker_path, 0700);
  wait_for_flag_file("..", flag_name, 10000);
}

int main(void) {
  tdm_init_worker(0);
  wait_for_mount("../started", "mounted");
  const int output = tdm_get_rank() == 1 ? creat("../disk/output", 0600) : 0;
  if (output < 0) return 3;
  wait_for_mount("../opened", "remounted");
  alarm(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) {
    wait_for_script(1);
    printf("result: %s\n", write(output, "depth", 5) == 5 ? "written" : "failed");
  }
  return tdm_finalize_worker();
}
