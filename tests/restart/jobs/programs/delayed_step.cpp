// While the file "delay" exists, rank 1 does not synchronize, and the others wait at a barrier.
#include <fcntl.h>

#include "step_loop.h"

int main() try {
  using namespace tidemark;
  constexpr size_t kValueCount = size_t{1} << 17;
  const Worker worker;
  const std::span<long> values = map_array<long>("values", kValueCount * tdm_get_worker_count())
                                     .subspan(kValueCount * tdm_get_rank(), kValueCount);
  test::run_steps([values](long step) {
    for (long& value : values) TIDEMARK_CHECK(++value == step);
    while (tdm_get_rank() == 1 && ::access("delay", F_OK) == 0) {
      ::close(::creat("is-delayed", 0600));
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  });
} catch (const tidemark::Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
