/* After the file "stop" appears, rank 0 uses an unlinked file in a new directory until the file
 * "continue" exists. It then removes that directory, and prints the error number. */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>

#include "flag_files.h"
#include "stop_file.h"

static void print_line(const char* text) {
  if (puts(text) < 0 || fflush(stdout) != 0) exit(3);
}

static void use_scratch_directory(void) {
  if (mkdir("scratch", 0777) != 0) exit(3);
  const int file = open("scratch/values", O_RDWR | O_CREAT, 0666);
  if (unlink("scratch/values") != 0 || write(file, "1", 1) != 1) exit(3);
  print_line("unlinked");
  wait_for_flag_file(".", "continue", 100000);
  if (close(file) != 0) exit(3);
  printf("result %d\n", rmdir("scratch") == 0 ? 0 : errno);
}

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) print_line("started");
  wait_for_stop_file();
  if (tdm_get_rank() == 0) use_scratch_directory();
  tdm_finalize_worker();
}
