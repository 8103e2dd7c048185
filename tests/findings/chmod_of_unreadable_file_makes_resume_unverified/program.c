/* Once the file "stop" exists, rank 0 makes the existing file "data" readable. */
#include <stdio.h>
#include <sys/stat.h>

#include "flag_files.h"
#include "stop_file.h"

int main(void) {
  tdm_init_worker(0);
  const int is_first = tdm_get_rank() == 0;
  tdm_wait_barrier();
  if (is_first && (puts("started") < 0 || fflush(stdout) != 0)) return 3;
  wait_for_stop_file();
  if (is_first && (chmod("data", 0600) != 0 || puts("changed") < 0 || fflush(stdout) != 0))
    return 3;
  wait_for_flag_file(".", "continue", 20000);
  return tdm_finalize_worker();
}
