/* Rank 0 holds an fcntl lock of the file "busy" throughout, and has 100 MiB of private memory.
 * Rank 1 tests that lock after each barrier, until the file "stop" exists, and prints how often it
 * was free. With the argument "control" it tries to take the lock instead. */
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

char private_array[100 << 20];

int main(int argument_count, char** arguments) {
  const int command = argument_count > 1 && strcmp(arguments[1], "control") == 0 ? F_TLOCK : F_TEST;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const int file = open("busy", O_RDWR | O_CREAT, 0666);
  if (rank == 0) memset(private_array, 1, sizeof private_array);
  if (rank == 0 && lockf(file, F_LOCK, 0) != 0) return 3;
  tdm_wait_barrier();
  if (rank == 0 && (puts("started") < 0 || fflush(stdout) != 0)) return 3;
  int free_count = 0;
  for (double is_stopping = 0; is_stopping == 0; tdm_get_reduction(0, TDM_SUM, &is_stopping)) {
    if (rank == 1 && lockf(file, command, 0) == 0) free_count += lockf(file, F_ULOCK, 0) == 0;
    usleep(20000);
    tdm_contribute_value(0, TDM_SUM, rank == 0 && access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  if (rank == 1) printf("free %d\n", free_count);
  tdm_finalize_worker();
}
