// Usage: solver skip|throw|untimed
// Each step computes a diagnostic on a second thread for 50 ms. The initial thread waits for it
// with a timeout of 5 s, which guards against a hung computation, and then skips the diagnostic or
// throws.
#include <chrono>
#include <cstdio>
#include <future>
#include <string_view>
#include <thread>
#include <tidemark/tidemark.hpp>

using namespace std::chrono_literals;

int main(int, char** arguments) {
  const std::string_view mode = arguments[1];
  const tidemark::Worker worker;
  const int rank = worker.get_rank();
  const auto heights = tidemark::map_array<long>("heights", worker.get_worker_count());
  long total_energy = 0;
  for (long step = 0; step < 200; ++step) {
    const long height = ++heights[rank];
    auto energy = std::async(std::launch::async, [height] {
      std::this_thread::sleep_for(50ms);
      return height * height;
    });
    if (mode == "untimed" || energy.wait_for(5s) == std::future_status::ready) {
      total_energy += energy.get();
    } else if (mode == "throw") {
      throw std::runtime_error("the diagnostic exceeded its timeout of 5 s");
    }
    tidemark::wait_barrier();
    if (rank == 0) std::printf("step %ld finished\n", step);
  }
  if (rank == 0) std::printf("total energy %ld\n", total_energy);
}
