// Usage: exclusive_pages ACCESS WORD_COUNT  Each rank adds to its own words in each step, until the
// file "stop" exists. Once the file "access" exists, one step performs ACCESS:
//   none       nothing
//   gather     rank 0 reads all parts, while their owners wait at a barrier
//   race       rank 0 reads a word of rank 1 whose present value is never committed
//   lock       the same, while rank 1 waits for a lock that rank 0 holds
//   exchange   each rank reads the next one's part before its own commit
//   write      rank 0 adds to a word in the middle of each part
//   signal     each rank handles a signal, which writes to its part
//   fork       rank 1 forks between two writes
//   random     like gather, while rank 1 has a value that no replay reproduces
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include <csignal>
#include <optional>
#include <span>
#include <string>

#include "common/check.h"
#include "restart/system/raw_system_call.h"

namespace {

using tidemark::call_kernel;

// No step changes these words of a part.
constexpr size_t kMarkIndex = size_t{1} << 16;
constexpr size_t kRandomIndex = size_t{1} << 15;
constexpr uint64_t kUncommittedMark = 0xbad;
constexpr timespec kStepDuration{0, 3'000'000};

size_t part_size = 0;
std::span<uint64_t> words;
std::string_view access_name;

std::span<uint64_t> get_part(int rank) { return words.subspan(rank * part_size, part_size); }
volatile uint64_t& get_mark(int rank) { return get_part(rank)[kMarkIndex]; }
bool is_counter(size_t index) { return index != kMarkIndex && index != kRandomIndex; }

void verify_part(int rank, uint64_t step) {
  for (size_t index = 0; index < part_size; ++index)
    TIDEMARK_CHECK(!is_counter(index) || get_part(rank)[index] == step * (index + 1));
}

// Rank 1 announces its store with a file, by system calls that bypass the input log.
void race_with_owner(int rank, bool holds_lock) {
  if (rank == 0 && holds_lock) tdm_acquire_lock(0);
  tdm_wait_barrier();
  if (rank == 0) {
    while (call_kernel(SYS_faccessat, AT_FDCWD, "stored", F_OK) != 0)
      call_kernel(SYS_nanosleep, &kStepDuration, nullptr);
    TIDEMARK_CHECK(get_mark(1) == 0);
    if (holds_lock) tdm_release_lock(0);
  } else if (rank == 1) {
    get_mark(1) = kUncommittedMark;
    call_kernel(SYS_close, call_kernel(SYS_openat, AT_FDCWD, "stored", O_CREAT | O_WRONLY, 0600));
    // The read of rank 0 usually arrives meanwhile.
    holds_lock ? static_cast<void>(tdm_acquire_lock(0)) : static_cast<void>(::usleep(300'000));
    get_mark(1) = 0;
    if (holds_lock) tdm_release_lock(0);
  }
}

void fork_between_writes() {
  get_mark(1) = kUncommittedMark;
  const pid_t child = ::fork();
  if (child == 0) ::_exit(0);
  TIDEMARK_CHECK(::waitpid(child, nullptr, 0) == child);
  get_mark(1) = 0;
}

// Returns the value that the access leaves in each part's mark.
uint64_t perform_access(uint64_t step) {
  const int rank = tdm_get_rank();
  const int worker_count = tdm_get_worker_count();
  if (access_name == "random") {
    // This system call bypasses the input log.
    if (rank == 1) get_part(1)[kRandomIndex] = call_kernel(SYS_getpid);
    tdm_wait_barrier();
  }
  if (rank == 0 && (access_name == "gather" || access_name == "random")) {
    for (int owner = 0; owner < worker_count; ++owner) verify_part(owner, step);
  }
  if (access_name == "race" || access_name == "lock") race_with_owner(rank, access_name == "lock");
  if (access_name == "exchange") verify_part((rank + 1) % worker_count, step);
  if (access_name == "fork" && rank == 1) fork_between_writes();
  if (access_name == "signal") std::raise(SIGUSR1);
  if (access_name == "write" && rank == 0) {
    for (int owner = 0; owner < worker_count; ++owner) get_mark(owner) = get_mark(owner) + 1;
  }
  tdm_wait_barrier();
  if (access_name == "random" && rank == 1) get_part(1)[kRandomIndex] = 0;
  if (rank == 0) fmt::print("accessed\n");
  return access_name == "signal" || access_name == "write" ? 1 : 0;
}

bool has_result(uint32_t slot) {
  double sum = 0;
  tdm_get_reduction(slot, TDM_SUM, &sum);
  return sum != 0;
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  access_name = arguments[1];
  part_size = std::stoul(arguments[2]);
  std::signal(SIGUSR1, [](int) { get_mark(tdm_get_rank()) = 1; });
  tdm_init_worker(0);
  const int rank = tdm_get_rank();
  const size_t word_count = part_size * tdm_get_worker_count();
  void* address = nullptr;
  tdm_map_region("words", word_count * sizeof(uint64_t), &address);
  words = {static_cast<uint64_t*>(address), word_count};
  std::optional<uint64_t> expected_mark;
  uint64_t step = 0;
  for (bool is_stopping = false; !is_stopping;) {
    ++step;
    for (size_t index = 0; index < part_size; ++index)
      get_part(rank)[index] += is_counter(index) ? index + 1 : 0;
    if (rank == 0) {
      tdm_contribute_value(0, TDM_SUM, ::access("stop", F_OK) == 0);
      tdm_contribute_value(1, TDM_SUM, ::access("access", F_OK) == 0);
    }
    call_kernel(SYS_nanosleep, &kStepDuration, nullptr);
    tdm_wait_barrier();
    is_stopping = has_result(0);
    if (has_result(1) && !expected_mark) expected_mark = perform_access(step);
    if (rank == 0) fmt::print("step {}\n", step);
    std::fflush(stdout);
  }
  for (int owner = 0; rank == 0 && owner < tdm_get_worker_count(); ++owner) {
    verify_part(owner, step);
    TIDEMARK_CHECK(get_mark(owner) == expected_mark.value_or(0));
  }
  if (rank == 0) fmt::print("verified {} words\n", word_count);
  tdm_finalize_worker();
}
