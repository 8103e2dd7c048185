/* Rank 1 creates an empty file in its setup, and restricts the modes of two files later. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static void write_file(const char* path, const char* text) {
  FILE* file = fopen(path, "w");
  if (file == NULL || fputs(text, file) < 0 || fclose(file) != 0) exit(3);
}

int main(int argument_count, char** arguments) {
  const int is_writer = atoi(getenv("TIDEMARK_RANK")) == 1;
  umask(022);
  if (is_writer) write_file("local/empty", "");
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (is_writer) {
    write_file("local/by_descriptor", "depth 3\n");
    const int descriptor = open("local/by_descriptor", O_RDONLY);
    if (fchmod(descriptor, 0600) != 0 || close(descriptor) != 0) return 3;
    write_file("local/by_command", "depth 3\n");
    if (system("chmod 600 local/by_command") != 0) return 3;
    puts("READY");
    fflush(stdout);
  }
  /* It stands for a long step, in which the host fails. */
  if (is_writer) {
    while (access(arguments[argument_count - 1], F_OK) != 0) usleep(10000);
  }
  tdm_wait_barrier();
  tdm_finalize_worker();
}
