/* Reads its input, and waits before tdm_init_worker while the path in its argument exists. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  int depth = 0;
  FILE* const input = fopen("local/depth", "r");
  if (argument_count < 2 || input == NULL || fscanf(input, "%d", &depth) != 1) return 1;
  fclose(input);
  while (access(arguments[1], F_OK) == 0) usleep(20000);
  tdm_init_worker(0);
  tdm_wait_barrier();
  printf("rank %d has depth %d\n", tdm_get_rank(), depth);
  tdm_finalize_worker();
}
