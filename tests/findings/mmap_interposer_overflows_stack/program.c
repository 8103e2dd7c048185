/* Maps one private page. */
#include <stddef.h>
#include <sys/mman.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  if (mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return 3;
  return tdm_finalize_worker();
}
