/* Copies the standard input, which is empty except for rank 0, to the standard output. */
#include <stdio.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  for (int byte = getchar(); byte != EOF; byte = getchar()) putchar(byte);
  tdm_finalize_worker();
}
