// Usage: own_pages FEATURE...  Each rank rewrites its own pages in each step, until the file "stop"
// exists. Rank 0 then verifies the pages of all ranks.
//
// While the file "hold" exists, a restored process creates "held-PID" in its next step, and waits.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <tidemark/tidemark.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <set>
#include <span>

#include "common/check.h"
#include "restart/system/raw_system_call.h"

namespace {

using tidemark::call_kernel;

constexpr size_t kWordsPerPage = 512;
constexpr size_t kUnverifiedIndex = 64 * kWordsPerPage;
constexpr uint64_t kEventStep = 30;
constexpr int kLostRank = 1;
// The tests have --max-replay-time 600.
constexpr unsigned kAlarmSeconds = 10'000;
constexpr unsigned kShortAlarmSeconds = 2000;
constexpr timespec kPollInterval{0, 5'000'000};

std::set<std::string> features;
std::chrono::system_clock::time_point latest_deadline;
const long first_process_id = call_kernel(SYS_getpid);

// These system calls bypass the input log.
bool has_file(const char* path) { return call_kernel(SYS_faccessat, AT_FDCWD, path, F_OK) == 0; }

void wait_while_held() {
  if (call_kernel(SYS_getpid) == first_process_id || !has_file("hold")) return;
  std::array<char, 32> path{};
  fmt::format_to(path.data(), "held-{}", call_kernel(SYS_getpid));
  call_kernel(SYS_close, call_kernel(SYS_openat, AT_FDCWD, path.data(), O_CREAT | O_WRONLY, 0600));
  while (has_file("hold")) call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
}

size_t get_part_size() {
  const size_t page_count = features.contains("small")   ? 4
                            : features.contains("large") ? 4096
                                                         : 128;
  return page_count * kWordsPerPage;
}

uint64_t compute_word(uint64_t step, size_t index) { return step * (index + 1); }

void verify_words(std::span<const uint64_t> words, uint64_t step) {
  for (size_t index = 0; index < words.size(); ++index)
    TIDEMARK_CHECK(
        words[index] == compute_word(step, index) ||
        (features.contains("process_id") && index % get_part_size() == kUnverifiedIndex));
  fmt::print("verified {} words\n", words.size());
}

void postpone_watchdog(uint64_t step) {
  TIDEMARK_CHECK((::alarm(0) == 0) == (step == 1));
  TIDEMARK_CHECK(::alarm(kAlarmSeconds / 2) == 0);
  const itimerval setting{.it_value = {kAlarmSeconds, 0}};
  itimerval previous{};
  TIDEMARK_CHECK(::setitimer(ITIMER_REAL, &setting, &previous) == 0);
  TIDEMARK_CHECK(previous.it_value.tv_sec > 0 && previous.it_value.tv_sec <= kAlarmSeconds / 2);
  rlimit limit{};
  TIDEMARK_CHECK(::getrlimit(RLIMIT_STACK, &limit) == 0);
}

// The second call is in the log, and sets the deadline.
void set_deadline(uint64_t step) {
  if (step == 1) ::alarm(2 * kAlarmSeconds);
  if (step != kEventStep) return;
  ::alarm(kAlarmSeconds);
  latest_deadline = std::chrono::system_clock::now() + std::chrono::seconds(kAlarmSeconds);
}

void print_deadline_delay() {
  const auto now = std::chrono::system_clock::now();
  itimerval timer{};
  TIDEMARK_CHECK(::getitimer(ITIMER_REAL, &timer) == 0 && timer.it_value.tv_sec > 0);
  const auto deadline = now + std::chrono::seconds(timer.it_value.tv_sec) +
                        std::chrono::microseconds(timer.it_value.tv_usec);
  fmt::print("deadline delay {}\n",
             std::chrono::duration<double>(deadline - latest_deadline).count());
}

void make_calls(uint64_t step) {
  if (features.contains("watchdog")) postpone_watchdog(step);
  if (features.contains("short_watchdog")) ::alarm(kShortAlarmSeconds);
  if (features.contains("deadline")) set_deadline(step);
  if (features.contains("raise")) std::raise(SIGUSR1);
  if (features.contains("timestamp")) __builtin_ia32_rdtsc();
  if (features.contains("events") || (features.contains("one_event") && step == kEventStep))
    ::prctl(PR_SET_NAME, "own_pages");
}

// The lost rank has missed the barrier of `step`.
[[noreturn]] void exit_after_loss(std::span<const uint64_t> words, uint64_t step) {
  const size_t part_size = get_part_size();
  for (size_t index = 0; index < words.size(); ++index) {
    const bool is_lost_part = index / part_size == kLostRank;
    TIDEMARK_CHECK(words[index] == compute_word(step - is_lost_part, index));
  }
  fmt::print("verified the commits of the lost rank\n");
  tdm_finalize_worker();
  std::exit(EXIT_SUCCESS);
}

unsigned select_flags() {
  if (features.contains("allow_replay")) return TDM_RETURN_ERRORS | TDM_ALLOW_REPLAY;
  // Only the first process to create the directory has the flag.
  return features.contains("return_errors") && ::mkdir("flag", 0700) == 0 ? TDM_RETURN_ERRORS : 0;
}

// Returns the number of steps.
uint64_t run_steps(std::span<uint64_t> words) {
  const size_t part_size = get_part_size();
  const size_t first_index = part_size * tdm_get_rank();
  uint64_t step = 0;
  double stop_count = 0;
  while (stop_count == 0) {
    ++step;
    wait_while_held();
    make_calls(step);
    for (size_t index = first_index; index < first_index + part_size; ++index)
      words[index] += compute_word(1, index);
    // No replay repeats this.
    if (features.contains("process_id") && has_file("begin"))
      words[first_index + kUnverifiedIndex] = call_kernel(SYS_getpid);
    if (tdm_get_rank() == 0) tdm_contribute_value(0, TDM_SUM, ::access("stop", F_OK) == 0);
    call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
    if (tdm_wait_barrier() == TDM_ERROR_WORKER_LOST) exit_after_loss(words, step);
    tdm_get_reduction(0, TDM_SUM, &stop_count);
    if (tdm_get_rank() == 0) fmt::print("step {}\n", step);
    std::fflush(stdout);
  }
  return step;
}

}  // namespace

int main(int argument_count, char** arguments) {
  features.insert(arguments + 1, arguments + argument_count);
  std::signal(SIGUSR1, [](int) {});
  tdm_init_worker(select_flags());
  // No successor can continue without this file.
  if (features.contains("output_file") && tdm_get_rank() == kLostRank)
    TIDEMARK_CHECK(::write(::creat("gauge", 0600), "text", 4) == 4);
  const size_t word_count = get_part_size() * tdm_get_worker_count();
  void* address = nullptr;
  tdm_map_region("words", word_count * sizeof(uint64_t), &address);
  const std::span words(static_cast<uint64_t*>(address), word_count);
  const uint64_t step_count = run_steps(words);
  if (features.contains("deadline")) print_deadline_delay();
  const bool is_first_rank = tdm_get_rank() == 0;
  if (is_first_rank && !features.contains("late_exit")) verify_words(words, step_count);
  tdm_finalize_worker();
  if (!is_first_rank || !features.contains("late_exit")) return 0;
  while (!has_file("exit")) call_kernel(SYS_nanosleep, &kPollInterval, nullptr);
  if (features.contains("late_read")) verify_words(words, step_count);
}
