// Each step computes inside a split barrier, and prints a random sample. The last line has the sum
// of the rank's samples. With an argument, the line is printed after tdm_complete_barrier.
#include <stdio.h>
#include <sys/random.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

static long print_sample(int rank, long step) {
  unsigned bits[2];
  if (getrandom(bits, sizeof bits, 0) != sizeof bits) _exit(3);
  const long sample = bits[0] >> bits[1] % 24;
  printf("rank %d step %ld sample %ld\n", rank, step, sample);
  fflush(stdout);
  return sample;
}

int main(int argc, char** argv) {
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long *cells, sum = 0;
  tdm_map_region("cells", 4096, (void**)&cells);
  for (long step = 1; step <= 80; ++step) {
    tdm_arrive_at_barrier();
    cells[rank] = step;
    usleep(50000);
    if (argc == 1) sum += print_sample(rank, step);
    tdm_complete_barrier();
    if (argc != 1) sum += print_sample(rank, step);
  }
  printf("rank %d sum %ld\n", rank, sum);
  return tdm_finalize_worker();
}
