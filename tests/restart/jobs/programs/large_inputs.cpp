// Rank 1 logs 1 MiB of inputs in each step.
#include <sys/random.h>

#include <vector>

#include "step_loop.h"

int main() try {
  const tidemark::Worker worker;
  std::vector<char> bytes(size_t{1} << 20);
  tidemark::test::run_steps([&](long) {
    if (worker.get_rank() == 1) TIDEMARK_CHECK(::getrandom(bytes.data(), bytes.size(), 0) > 0);
  });
} catch (const tidemark::Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
