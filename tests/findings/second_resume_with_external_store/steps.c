#include <tidemark/tidemark.h>
#include <unistd.h>
int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  long* values;
  tdm_map_region("values", 1 << 16, (void**)&values);
  for (;;) {
    ++values[tdm_get_rank() * 512];
    usleep(50000);
    tdm_wait_barrier();
  }
}
