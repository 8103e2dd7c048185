#include <string.h>
#include <tidemark/tidemark.h>
#include <unistd.h>
enum { kSize = 120 << 20 };
int main(void) {
  tdm_init_worker(TDM_RESTARTABLE);
  char* grid;
  tdm_map_region("grid", kSize, (void**)&grid);
  const size_t strip_size = kSize / tdm_get_worker_count();
  char* strip = grid + tdm_get_rank() * strip_size;
  if (tdm_get_barrier_count() == 0) memset(strip, 1, strip_size);
  for (;;) {
    ++strip[0];
    usleep(200000);
    tdm_wait_barrier();
  }
}
