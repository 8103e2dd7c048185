/* Rank 0 runs a subprocess with 20,000 small system calls, and prints how often it has slept. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <tidemark/tidemark.h>

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 0) {
    struct rusage usage;
    if (system("dd if=/dev/zero of=/dev/null bs=512 count=10000 status=none") != 0) return 3;
    getrusage(RUSAGE_CHILDREN, &usage);
    printf("context switches: %ld\n", usage.ru_nvcsw);
  }
  tdm_wait_barrier();
  return tdm_finalize_worker();
}
