/* Each rank prints a line, and a last one that ends with ENDING. Usage: program JOB_NAME ENDING */
#include <stdio.h>
#include <tidemark/tidemark.h>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  tdm_init_worker(0);
  printf("%s job\nrank %d is done%s", argv[1], tdm_get_rank(), argv[2]);
  tdm_finalize_worker();
}
