// Rank 1 prints six lines into a stream's buffer. After SIGTERM it returns from main().
#include <tidemark/tidemark.h>

#include <csignal>
#include <iostream>
#include <string_view>

#include "scenarios.h"

static volatile std::sig_atomic_t must_stop = 0;

int main(int /*argument_count*/, char** arguments) {
  const bool uses_stdio = std::string_view(arguments[1]) == "stdio";
  std::ios::sync_with_stdio(false);
  tdm_init_worker(0);
  static char buffer[4096];
  if (uses_stdio) setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
  std::signal(SIGTERM, [](int) { must_stop = 1; });
  for (int step = 0; step < 6; ++step) {
    if (tdm_get_rank() == 1 && uses_stdio) printf("result: %d\n", step);
    if (tdm_get_rank() == 1 && !uses_stdio) std::cout << "result: " << step << '\n';
    tdm_wait_barrier();
    if (tdm_get_rank() != 1 || step != 2) continue;
    // The marker bypasses both buffers.
    write(STDOUT_FILENO, "ready\n", 6);
    while (!must_stop && access(getenv("CONTINUE_PATH"), F_OK) != 0) usleep(10000);
    if (must_stop) return 1;
  }
  return tdm_finalize_worker();
}
