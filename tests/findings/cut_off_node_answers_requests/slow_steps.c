/* Runs steps of 0.3 s without end. */
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  for (;;) {
    usleep(300000);
    tdm_wait_barrier();
  }
}
