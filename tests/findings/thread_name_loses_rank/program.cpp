// Starts a thread in each step and names it. With the argument "control", the thread names itself.
#include <pthread.h>

#include <cstring>
#include <latch>
#include <thread>

#include "rank_failure.h"

int main(int /*argument_count*/, char** arguments) {
  const bool is_control = std::strcmp(arguments[1], "control") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* totals = nullptr;
  tdm_map_region("totals", 3 * sizeof(long), reinterpret_cast<void**>(&totals));
  for (long step = 1; step <= 4; ++step) {
    std::latch start_latch(1);
    std::thread thread([&] {
      start_latch.wait();
      if (is_control) CHECK(pthread_setname_np(pthread_self(), "solver") == 0);
      totals[rank] += step;
    });
    if (!is_control) CHECK(pthread_setname_np(thread.native_handle(), "solver") == 0);
    start_latch.count_down();
    thread.join();
    if (rank == 1 && step == 3) {
      puts("READY");
      while (access("killed", F_OK) != 0) usleep(20000);
    }
    tdm_wait_barrier();
  }
  if (rank == 0) printf("RESULT %ld\n", totals[0] + totals[1] + totals[2]);
  return tdm_finalize_worker();
}
