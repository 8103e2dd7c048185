// The initial thread waits for a task with a timeout in a loop, and prints its own elapsed time.
// With the argument "control", it waits without a timeout.
#include <chrono>
#include <cstring>
#include <future>

#include "rank_failure.h"

int main(int /*argument_count*/, char** arguments) {
  using namespace std::chrono_literals;
  const bool is_control = std::strcmp(arguments[1], "control") == 0;
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  long* totals = nullptr;
  tdm_map_region("totals", 3 * sizeof(long), reinterpret_cast<void**>(&totals));
  for (long step = 1; step <= 4; ++step) {
    const auto start_time = std::chrono::steady_clock::now();
    std::future<void> task = std::async(std::launch::async, [&] {
      for (volatile long count = 0; count < 200'000'000;) count = count + 1;
      totals[rank] += step;
    });
    while (!is_control && task.wait_for(1ms) != std::future_status::ready) continue;
    task.get();
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
    printf("rank %d: step %ld took %.6f s\n", rank, step, duration.count());
    if (rank == 1 && step == 3) {
      puts("READY");
      while (access("killed", F_OK) != 0) usleep(20000);
    }
    tdm_wait_barrier();
  }
  if (rank == 0) printf("RESULT %ld\n", totals[0] + totals[1] + totals[2]);
  return tdm_finalize_worker();
}
