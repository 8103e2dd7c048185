/* Rank 1 loads a library after tdm_init_worker, and prints the address of one of its functions. */
#include <dlfcn.h>
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(0);
  if (tdm_get_rank() == 1)
    printf("loaded the kernel at %p\n", dlsym(dlopen("./kernel.so", RTLD_NOW), "run_kernel"));
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) {
    puts("READY");
    while (access("continue", F_OK) != 0) usleep(20000);
  }
  tdm_finalize_worker();
}
