#include <stdio.h>
#include <tidemark/tidemark.h>
int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0 && (puts("result 42") < 0 || fflush(stdout) != 0)) return 3;
  tdm_finalize_worker();
}
