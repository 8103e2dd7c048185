/* Rank 2 tests an existing file, and creates another. Rank 1 appends to the first, and changes the
 * mode of the second. Once the file "stop" exists, rank 2 renames the first, and changes the mode
 * of the second. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "stop_file.h"

static void print_line(const char* text) {
  tdm_wait_barrier();
  if (tdm_get_rank() == 0 && (puts(text) < 0 || fflush(stdout) != 0)) exit(3);
}

int main(void) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  if (rank == 2 && (close(creat("data/script", 0644)) != 0 || access("data/series", F_OK) != 0))
    return 3;
  tdm_wait_barrier();
  if (rank == 1) {
    const int file = open("data/series", O_WRONLY | O_APPEND);
    if (write(file, "second\n", 7) != 7 || close(file) != 0 || chmod("data/script", 0755) != 0)
      return 3;
  }
  print_line("started");
  wait_for_stop_file();
  if (rank == 2 && (chmod("data/script", 0400) != 0 || rename("data/series", "data/final") != 0))
    return 3;
  print_line("renamed");
  while (rank == 0 && access("stop", X_OK) != 0) usleep(100000);
  return tdm_finalize_worker();
}
