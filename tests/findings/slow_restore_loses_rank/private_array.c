/* Usage: private_array SIZE_MIB
 * Rank 1 has a private array of SIZE_MIB. All ranks pass 300 barriers, and rank 1 then checks its
 * array. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const size_t word_count = atoi(getenv("TIDEMARK_RANK")) == 1 ? atol(argv[1]) << 17 : 1;
  uint64_t* array = malloc(word_count * sizeof *array);
  for (size_t index = 0; index < word_count; ++index) array[index] = index * 0x9e3779b97f4a7c15;
  tdm_init_worker(0);
  for (int step = 1; step <= 300; ++step) {
    usleep(50000);
    tdm_wait_barrier();
    if (tdm_get_rank() == 0) printf("STEP %d\n", step), fflush(stdout);
  }
  for (size_t index = 0; index < word_count; ++index)
    if (array[index] != index * 0x9e3779b97f4a7c15) return 9;
  tdm_finalize_worker();
}
