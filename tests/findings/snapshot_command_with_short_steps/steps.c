#include <fcntl.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>
int main(int argc, char** argv) {
  tdm_init_worker(TDM_RESTARTABLE);
  long* values;
  tdm_map_region("values", 1 << 16, (void**)&values);
  for (;;) {
    ++values[tdm_get_rank() * 512];
    usleep(atoi(argv[1]));
    tdm_wait_barrier();
    if (tdm_get_rank() == 0 && tdm_get_barrier_count() == 2) close(creat("started", 0600));
  }
}
