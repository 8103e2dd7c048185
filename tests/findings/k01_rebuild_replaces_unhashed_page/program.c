/* Rank 2 stores one sample in its own page at step 100. Rank 3, on the same node, prints it after
 * the barrier. Rank 0 prints it at the end. No rank writes the sample a second time. */
#include <stdio.h>
#include <stdlib.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

enum { kPageWords = 512, kStripPages = 256, kSampleStep = 100 };

static uint64_t read_rdrand(void) {
  uint64_t value;
  unsigned char is_valid;
  // NOLINTNEXTLINE(bugprone-infinite-loop): the instruction sets is_valid.
  do __asm__ volatile("rdrand %0; setc %1" : "=r"(value), "=qm"(is_valid));
  while (!is_valid);
  return value;
}

int main(int argc, char** argv) {
  const int sample_page = atoi(argv[1]);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  uint64_t* grid;
  tdm_map_region("grid", (size_t)tdm_get_worker_count() * kStripPages * 4096, (void**)&grid);
  uint64_t* strip = grid + rank * kStripPages * kPageWords;
  uint64_t* sample = grid + (2 * kStripPages + sample_page) * kPageWords + 7;
  for (int step = 0; step <= kSampleStep + 2; ++step) {
    for (int page = 0; page < kStripPages; ++page) strip[page * kPageWords] += step + 1;
    if (rank == 2 && step == kSampleStep) *sample = read_rdrand();
    if (rank == 3 && step == kSampleStep + 1) printf("committed %016lx\n", *sample), fflush(stdout);
    usleep(40000);
    tdm_wait_barrier();
  }
  if (rank == 0) puts("waiting"), fflush(stdout);
  while (rank == 0 && access("continue", F_OK) != 0) usleep(20000);
  tdm_wait_barrier();
  if (rank == 0) printf("final %016lx\n", *sample), fflush(stdout);
  return tdm_finalize_worker();
}
