/* Rank 0 reads the file "state", destroys it as its first argument says, and computes while the
 * file "pause" exists. With a second argument, it reads into a region. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kChunkSize = 1 << 20 };

static void destroy_input(const char* method) {
  if (strcmp(method, "unlink") == 0) unlink("state");
  if (strcmp(method, "truncate") == 0) close(open("state", O_WRONLY | O_TRUNC));
  if (strcmp(method, "rename") == 0) rename("other", "state");
  if (strcmp(method, "write") == 0) pwrite(open("state", O_WRONLY), "x", 1, 299L * kChunkSize);
}

int main(int argument_count, char** arguments) {
  static char buffer[kChunkSize];
  char* region = NULL;
  setvbuf(stdout, NULL, _IOLBF, 0);
  tdm_init_worker(0);
  if (argument_count > 2) tdm_map_region("state", 301L * kChunkSize, (void**)&region);
  tdm_wait_barrier();
  long size_bytes = 0;
  if (tdm_get_rank() == 0) {
    const int input = open("state", O_RDONLY);
    for (ssize_t size; (size = read(input, region ? region + size_bytes : buffer, kChunkSize)) > 0;)
      size_bytes += size;
    close(input);
    destroy_input(arguments[1]);
    puts("COMPUTING");
    while (access("pause", F_OK) == 0) usleep(50000);
  }
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) printf("RESULT %ld MiB\n", size_bytes >> 20);
  tdm_finalize_worker();
}
