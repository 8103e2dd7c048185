#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  tdm_wait_barrier();
  tdm_finalize_worker();
}
