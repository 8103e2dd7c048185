// In each step, every rank takes a ticket from one counter under one lock, until the file `stop`
// exists. The private sums of the tickets show whether a rank has seen an increment that was lost.
// Each rank also writes a strip before its acquire and under the lock, so its replay needs
// previews. With the argument `fork`, each rank has a subprocess during each acquire.
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include <cinttypes>
#include <cstdio>
#include <cstdlib>

namespace {

constexpr size_t kPageWordCount = 4096 / sizeof(uint64_t);
// The first 18 of these 20 blocks are written before the acquire.
constexpr size_t kStripPageCount = size_t{20} * 64;
constexpr size_t kEarlyPageCount = size_t{18} * 64;

struct SharedState {
  uint64_t next_ticket;
  uint64_t ticket_sum;
  uint64_t last_step;
};

pid_t start_subprocess() {
  const pid_t child_id = ::fork();
  if (child_id == 0) std::_Exit(0);
  return child_id;
}

}  // namespace

int main(int argument_count, char** /*arguments*/) {
  tdm_init_worker(0);
  void* address = nullptr;
  tdm_map_region("state", sizeof(SharedState), &address);
  SharedState& state = *static_cast<SharedState*>(address);
  constexpr size_t kStripWordCount = kStripPageCount * kPageWordCount;
  tdm_map_region("strips", tdm_get_worker_count() * kStripWordCount * sizeof(uint64_t), &address);
  uint64_t* const strip = static_cast<uint64_t*>(address) + tdm_get_rank() * kStripWordCount;
  // The first commit waits for the rank's first checkpoint.
  tdm_wait_barrier();
  uint64_t ticket_sum = 0;
  uint64_t step = 0;
  for (bool is_last_step = false; !is_last_step;) {
    ++step;
    const pid_t child_id = argument_count > 1 ? start_subprocess() : 0;
    for (size_t page = 0; page < kEarlyPageCount; ++page) strip[page * kPageWordCount] += step;
    tdm_acquire_lock(0);
    if (child_id != 0 && ::waitpid(child_id, nullptr, 0) != child_id) std::abort();
    const uint64_t ticket = state.next_ticket++;
    ticket_sum += ticket;
    strip[step * 131 % kStripPageCount * kPageWordCount + 1] += ticket;
    // The other ranks join the queue meanwhile.
    if (ticket % tdm_get_worker_count() == 0) ::usleep(2000);
    if (ticket % 7 == 0) {
      std::printf("ticket %" PRIu64 "\n", ticket);
      std::fflush(stdout);
    }
    if (tdm_get_rank() == 0 && state.last_step == 0 && ::access("stop", F_OK) == 0)
      state.last_step = step + 1;
    is_last_step = state.last_step == step;
    if (is_last_step) state.ticket_sum += ticket_sum;
    tdm_release_lock(0);
    tdm_wait_barrier();
  }
  for (size_t page = 0; page < kStripPageCount; ++page)
    ticket_sum -= strip[page * kPageWordCount + 1];
  if (ticket_sum != 0) return 1;
  if (tdm_get_rank() == 0) {
    std::printf("result %" PRIu64 " %" PRIu64 " %" PRIu64 "\n", step, state.next_ticket,
                state.ticket_sum);
  }
  tdm_finalize_worker();
}
