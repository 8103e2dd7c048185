// Each step allocates a buffer and logs its address, as a debug log or Python's default repr()
// does. The program is single-threaded and uses no shared memory. Usage: program before|after. Step
// 10 waits for the file "continue" before or after its output.
#include <tidemark/tidemark.h>
#include <unistd.h>

#include <cstdio>
#include <string>
#include <vector>

void wait_for_kill(int rank) {
  if (rank == 0) std::printf("ready\n");
  while (access("continue", F_OK) != 0) usleep(20000);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  const bool waits_after_output = std::string(arguments[1]) == "after";
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  std::vector<std::vector<char>> buffers;
  for (int step = 1; step <= 12; ++step) {
    if (step == 10 && !waits_after_output) wait_for_kill(rank);
    std::printf("rank %d step %d buffer %p\n", rank, step,
                static_cast<void*>(buffers.emplace_back(2000).data()));
    if (step == 10 && waits_after_output) wait_for_kill(rank);
    tdm_wait_barrier();
  }
  tdm_finalize_worker();
  return 0;
}
