/* The region "used" gets the address of "untouched", whose homes no access has fixed. The first
 * accesses to "later", which has the freed region's size, must not change the homes of "used". */
#include <stdio.h>
#include <tidemark/tidemark.h>

int main(void) {
  const size_t large_size = 300UL << 30, small_size = 3UL << 30;
  tdm_init_worker(0);
  const size_t rank = tdm_get_rank(), worker_count = tdm_get_worker_count();
  char *untouched, *used, *later;
  tdm_map_region("untouched", large_size, (void**)&untouched);
  tdm_free_region("untouched");
  tdm_wait_barrier();
  tdm_wait_barrier();
  tdm_map_region("used", small_size, (void**)&used);
  used[small_size / worker_count * rank] = 7;
  tdm_wait_barrier();
  tdm_map_region("later", large_size, (void**)&later);
  later[large_size / worker_count * rank] = 1;
  tdm_wait_barrier();
  printf("RESULT %d %d\n", used == untouched,
         used[small_size / worker_count * ((rank + 1) % worker_count)]);
  tdm_finalize_worker();
}
