// Usage: solver trigger|control. Prints rank 0's number of releases per second.
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidemark/tidemark.h>
#include <time.h>
#include <unistd.h>

static void* run_idle_thread(void* argument) {
  for (;;) sleep(3600);
  return argument;
}

static double read_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static double measure_release_rate(long* counters) {
  const int rank = tdm_get_rank();
  tdm_wait_barrier();
  const double start_time = read_time();
  int release_count = 0;
  for (; read_time() - start_time < 3; ++release_count) {
    tdm_acquire_lock(rank);
    ++counters[rank * 512];
    tdm_release_lock(rank);
  }
  return release_count / (read_time() - start_time);
}

int main(int argument_count, char** arguments) {
  const size_t private_size = 60 << 20;
  char* volatile private_data = malloc(private_size);
  memset(private_data, 1, private_size);
  tdm_init_worker(0);
  long* counters;
  tdm_map_region("counters", 3 * 4096, (void**)&counters);
  const double first_rate = measure_release_rate(counters);
  pthread_t thread;
  if (strcmp(arguments[1], "control") != 0) pthread_create(&thread, NULL, run_idle_thread, NULL);
  const double second_rate = measure_release_rate(counters);
  if (tdm_get_rank() == 0) printf("%.0f %.0f\n", first_rate, second_rate);
  tdm_finalize_worker();
}
