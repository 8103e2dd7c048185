/* A restartable program with an open socket, which prevents checkpoints. Its position is the
 * barrier count. It runs steps until the file "stop" exists. */
#include <stdio.h>
#include <sys/socket.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(void) {
  if (socket(AF_UNIX, SOCK_DGRAM, 0) < 0) return 3;
  tdm_init_worker(TDM_RESTARTABLE);
  for (double should_stop = 0; should_stop == 0; tdm_get_reduction(0, TDM_SUM, &should_stop)) {
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("stop", F_OK) == 0);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
}
