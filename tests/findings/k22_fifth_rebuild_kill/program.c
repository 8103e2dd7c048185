/* Each rank rewrites its own 16 MiB in each step, until the file "continue" exists, and then
 * verifies them. */
#include <stdio.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kWordCount = 2 << 20 };

static uint64_t compute_word(uint64_t step, uint64_t index) {
  uint64_t value = (step << 32 | index) * 0x9E3779B97F4A7C15u;
  return (value ^ value >> 29) * 0xBF58476D1CE4E5B9u;
}

int main(void) {
  tdm_init_worker(0);
  uint64_t* strip;
  tdm_map_region("grid", (size_t)tdm_get_worker_count() * kWordCount * 8, (void**)&strip);
  strip += (size_t)tdm_get_rank() * kWordCount;
  uint64_t step = 0;
  for (double is_done = 0; is_done == 0; tdm_get_reduction(0, TDM_SUM, &is_done)) {
    ++step;
    for (uint64_t index = 0; index < kWordCount; ++index) strip[index] = compute_word(step, index);
    usleep(50000);
    tdm_contribute_value(0, TDM_SUM, access("continue", F_OK) == 0);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) printf("step %lu\n", step), fflush(stdout);
  }
  for (uint64_t index = 0; index < kWordCount; ++index) {
    if (strip[index] != compute_word(step, index)) return 9;
  }
  return tdm_finalize_worker();
}
