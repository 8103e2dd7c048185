#include <stdio.h>
#include <tidemark/tidemark.h>

double measure_rise(const double* level);
double reset_and_measure_rise(double* level);

static double* shared_level;

void exchange_halos(void) {
  tdm_wait_barrier();
  if (tdm_get_rank() == 1) *shared_level += 1;
  tdm_wait_barrier();
}

int main(void) {
  tdm_init_worker(0);
  tdm_map_region("level", sizeof *shared_level, (void**)&shared_level);
  if (tdm_get_rank() == 0) {
    const double rise = measure_rise(shared_level);
    printf("%g %g\n", rise, reset_and_measure_rise(shared_level));
  } else {
    exchange_halos();
    exchange_halos();
  }
  tdm_finalize_worker();
  return 0;
}
