/* Each rank runs a command that writes its rank to local/scratch, and later reads that file. A
 * barrier follows the command if argv[1] is "after_commit". With "without_path", rank 1 waits for
 * its restart, and no rank reads the file. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (system("echo $TIDEMARK_RANK >local/scratch") != 0) return 3;
  if (strcmp(argv[1], "after_commit") == 0) tdm_wait_barrier();
  printf("waiting %d\n", tdm_get_rank());
  if (strcmp(argv[1], "without_path") == 0) {
    while (tdm_get_rank() == 1 && tdm_get_restart_count() == 0) usleep(20000);
    return tdm_finalize_worker();
  }
  while (access("continue", F_OK) != 0) usleep(20000);
  FILE* file = fopen("local/scratch", "r");
  printf("rank %d read %c\n", tdm_get_rank(), file != NULL ? fgetc(file) : '-');
  return tdm_finalize_worker();
}
