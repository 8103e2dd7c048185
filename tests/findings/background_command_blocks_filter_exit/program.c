#include <stdio.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  puts("finished");
  return tdm_finalize_worker();
}
