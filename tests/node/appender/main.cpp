// Rank 0 waits for the file "continue", and then appends its restart count to "restart-counts". It
// blocks the signal of the lease, so it keeps running like a worker whose clock has stood still.
#include <tidemark/tidemark.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>

namespace {

void append_restart_count() {
  std::ofstream file("restart-counts", std::ios::app);
  std::puts("writer is waiting");
  for (bool is_successor = false; ::access("continue", F_OK) != 0; ::usleep(1000)) {
    if (is_successor || tdm_get_restart_count() == 0) continue;
    is_successor = true;
    std::puts("successor is waiting");
  }
  file << tdm_get_restart_count() << '\n';
}

}  // namespace

int main() {
  tdm_init_worker(0);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGURG);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  tdm_wait_barrier();
  if (tdm_get_rank() == 0) append_restart_count();
  tdm_wait_barrier();
  std::puts("finished");
  tdm_finalize_worker();
}
