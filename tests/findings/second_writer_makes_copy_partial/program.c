/* Ranks 2 and 3 start on one host. Rank 2 writes the first line of "local/result", and rank 3 the
 * second line of the file in the first argument. The rank in the second argument waits: rank 0 for
 * the file "stop" before its last barrier, and any other for another host after that barrier. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static long read_host_id(void) {
  char text[9] = "";
  FILE* file = fopen("/proc/sys/kernel/random/boot_id", "r");
  if (file == NULL || fgets(text, sizeof text, file) == NULL || fclose(file) != 0) exit(3);
  return strtol(text, NULL, 16);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 3;
  tdm_init_worker(0);
  const int rank = tdm_get_rank(), is_waiting = rank == atoi(arguments[2]);
  const long first_host_id = read_host_id();
  FILE* file = NULL;
  if (rank == 2 || rank == 3) file = fopen(rank == 2 ? "local/result" : arguments[1], "w");
  tdm_wait_barrier();
  if (file != NULL) {
    fseek(file, (rank - 2) * 8, SEEK_SET);
    fprintf(file, "depth %d\n", rank);
    if (fclose(file) != 0) return 3;
  }
  tdm_wait_barrier();
  while (is_waiting && rank == 0 && access("stop", F_OK) != 0) usleep(20000);
  tdm_finalize_worker();
  while (is_waiting && rank != 0 && read_host_id() == first_host_id) usleep(20000);
}
