/* The last rank opens a file for reading in a directory of its own, unlinks it two steps later, and
 * removes that directory at its end. Rank 0 reports the step in the file "value". */
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  const int is_last_rank = tdm_get_rank() + 1 == tdm_get_worker_count();
  int file = -1;
  int input = -1;
  if (tdm_get_rank() == 0) {
    file = open("value", O_WRONLY | O_CREAT, 0600);
  }
  for (int step = 1; step <= 20; ++step) {
    if (is_last_rank && step == 1) {
      if (mkdir("scratch", 0700) != 0) return 3;
      input = open("scratch/data", O_RDONLY | O_CREAT, 0600);
    }
    if (is_last_rank && step == 3 && unlink("scratch/data") != 0) return 3;
    if (file >= 0 && (lseek(file, 0, SEEK_SET) != 0 || dprintf(file, "%d\n", step) < 0)) return 3;
    usleep(150000);
    tdm_wait_barrier();
  }
  if (is_last_rank) {
    close(input);
    printf("result %d\n", rmdir("scratch") == 0 ? 0 : errno);
  }
  tdm_finalize_worker();
}
