/* Usage: program FILE_MIB PROGRESS_INTERVAL_MIB
 * Rank 0 reads the first 192 MiB of the file "input", and passes a barrier. It then reads the whole
 * file, and passes another. It waits at each of the files pause.* while that exists. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { LOGGED_MIB = 192 };

static unsigned long sum_file(long size_mib, long progress_interval_mib) {
  static unsigned long words[(1 << 20) / sizeof(long)];
  unsigned long sum = 0;
  const int input = open("input", O_RDONLY);
  for (long index = 1; index <= size_mib; ++index) {
    if (read(input, words, sizeof words) != sizeof words) exit(3);
    for (size_t word = 0; word < sizeof words / sizeof(long); ++word) sum = 31 * sum + words[word];
    if (index % progress_interval_mib == 0) printf("READ %ld of %ld MiB\n", index, size_mib);
  }
  close(input);
  return sum;
}

static void wait_while_exists(const char* path) {
  printf("WAITING for %s\n", path);
  while (access(path, F_OK) == 0) usleep(50000);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const long size_mib = atol(argv[1]), progress_interval_mib = atol(argv[2]);
  setvbuf(stdout, NULL, _IOLBF, 0);
  const unsigned long expected_sums[] = {sum_file(LOGGED_MIB, size_mib + 1),
                                         sum_file(size_mib, size_mib + 1)};
  tdm_init_worker(0);
  const int is_reader = tdm_get_rank() == 0;
  unsigned long sums[] = {is_reader ? sum_file(LOGGED_MIB, size_mib + 1) : 0, 0};
  tdm_wait_barrier();
  if (is_reader) {
    wait_while_exists("pause.1");
    if (tdm_get_restart_count() != 0) wait_while_exists("pause.replayed");
    sums[1] = sum_file(size_mib, progress_interval_mib);
    wait_while_exists("pause.2");
  }
  tdm_wait_barrier();
  if (is_reader) {
    wait_while_exists("pause.3");
    puts(sums[0] == expected_sums[0] && sums[1] == expected_sums[1] ? "RESULT exact" : "WRONG");
  }
  tdm_finalize_worker();
}
