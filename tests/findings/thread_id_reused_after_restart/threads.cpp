// In each step, rank 1's initial thread and a new thread each add 1 to a counter under a
// std::recursive_mutex.
#include <unistd.h>

#include <cstdio>
#include <mutex>
#include <thread>
#include <tidemark/tidemark.hpp>

int main() {
  const tidemark::Worker worker;
  constexpr int kStepCount = 600;
  std::recursive_mutex mutex;
  long counter = 0;
  const auto increment_counter = [&] {
    const std::scoped_lock lock(mutex);
    const long value = counter;
    usleep(3000);
    counter = value + 1;
  };
  for (int step = 0; step < kStepCount; ++step) {
    if (worker.get_rank() == 1) {
      std::thread thread(increment_counter);
      increment_counter();
      thread.join();
    }
    tidemark::wait_barrier();
    if (step == 3 && worker.get_rank() == 0) {
      std::puts("READY");
      while (access("continue", F_OK) != 0) usleep(20000);
    }
  }
  if (worker.get_rank() == 1) std::printf("RESULT %ld of %d\n", counter, 2 * kStepCount);
}
