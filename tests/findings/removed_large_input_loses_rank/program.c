/* Rank 0 reads the file "state", removes it, and computes while the file "pause" exists. */
#include <fcntl.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  static char buffer[1 << 20];
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  tdm_wait_barrier();
  long size_bytes = 0;
  if (tdm_get_rank() == 0) {
    const int input = open("state", O_RDONLY);
    for (ssize_t size; (size = read(input, buffer, sizeof buffer)) > 0;) size_bytes += size;
    close(input);
    unlink("state");
    puts("COMPUTING");
    while (access("pause", F_OK) == 0) usleep(50000);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) printf("RESULT %ld MiB\n", size_bytes >> 20);
  tdm_finalize_worker();
}
