// A monitor thread reads the initial thread's name all the time, so a checkpoint interrupts that
// call. In the control, the monitor reads its own name.
#include <pthread.h>

#include <cstring>
#include <thread>

#include "rank_failure.h"

int main(int /*argument_count*/, char** arguments) {
  const bool is_control = std::strcmp(arguments[1], "control") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* totals = nullptr;
  tdm_map_region("totals", 3 * sizeof(long), reinterpret_cast<void**>(&totals));
  const pthread_t initial_thread = pthread_self();
  const std::jthread monitor([&](const std::stop_token& token) {
    char name[16];
    while (rank == 1 && !token.stop_requested()) {
      const pthread_t thread = is_control ? pthread_self() : initial_thread;
      if (const int error = pthread_getname_np(thread, name, sizeof name)) _exit(100 + error);
    }
  });
  for (long step = 1; step <= 8; ++step) {
    usleep(5000);
    totals[rank] += step;
    if (rank == 1 && step == 4) {
      puts("READY"), fflush(stdout);
      while (access("killed", F_OK) != 0) usleep(20000);
    }
    tdm_wait_barrier();
  }
  if (rank == 0) printf("RESULT %ld\n", totals[0] + totals[1] + totals[2]);
  return tdm_finalize_worker();
}
