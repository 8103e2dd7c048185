#include <unistd.h>

#include <tidemark/tidemark.hpp>

void write_history(int step);

int main() {
  const tidemark::Worker worker;
  for (int step = 0; step < 40; ++step) {
    write_history(step);
    if (worker.get_rank() == 0) std::printf("step %d\n", step);
    usleep(150000);
    tidemark::wait_barrier();
  }
}
