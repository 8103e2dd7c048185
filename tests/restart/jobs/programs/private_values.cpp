// Usage: private_values SOURCE...  Each rank stores values in pages that no other rank reads, and
// their checksum in a page that all ranks read. Once the file "begin" exists, the values come from
// the nondeterministic SOURCEs. At the end each surviving rank verifies every rank's values.
#include <sched.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <csignal>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <vector>

#include "step_loop.h"

namespace {

using namespace tidemark;

constexpr size_t kWordsPerPage = 512;
constexpr size_t kPageCount = 64;
constexpr size_t kValueCount = kPageCount * kWordsPerPage;

struct Summary {
  uint64_t step = 0;
  uint64_t checksum = 0;
};

uint64_t read_clocks() {
  timeval now{};
  rusage usage{};
  ::gettimeofday(&now, nullptr);
  ::getrusage(RUSAGE_SELF, &usage);
  return std::chrono::steady_clock::now().time_since_epoch().count() + now.tv_usec +
         std::time(nullptr) + std::clock() + usage.ru_nvcsw + ::sched_getcpu();
}

uint64_t read_random_bytes() {
  uint64_t first = 0;
  uint64_t second = 0;
  std::FILE* const file = std::fopen("/dev/urandom", "r");
  std::setbuf(file, nullptr);
  TIDEMARK_CHECK(::getrandom(&first, sizeof first, 0) > 0 &&
                 std::fread(&second, sizeof second, 1, file) == 1);
  std::fclose(file);
  return first + second + std::random_device()();
}

uint64_t read_process_ids() { return ::getpid() * 7 + ::getppid() * 3 + ::gettid(); }

uint64_t read_addresses() {
  static std::vector<std::vector<char>> blocks(37);
  static size_t count = 0;
  std::vector<char>& block = blocks[++count % blocks.size()] = {};
  block.reserve(count % 5 == 0 ? size_t{40} << 20 : count * 977 % 5000 + 1);
  return reinterpret_cast<uintptr_t>(block.data()) + reinterpret_cast<uintptr_t>(&block) +
         reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
}

// The other ranks increment the counter meanwhile.
uint64_t read_racy_counter() {
  static const std::span<uint64_t> counter = map_array<uint64_t>("racy_counter", 1);
  const uint64_t value = std::atomic_ref(counter[0]).load();
  Lock lock(0);
  if (tdm_get_rank() != 1) {
    const std::scoped_lock guard(lock);
    ++counter[0];
  }
  return value;
}

uint64_t count_signals() {
  static std::atomic<uint64_t> signal_count = 0;
  static std::once_flag once;
  std::call_once(once, [] {
    std::signal(SIGALRM, [](int) { ++signal_count; });
    const itimerval period{{0, 700}, {0, 700}};
    ::setitimer(ITIMER_REAL, &period, nullptr);
  });
  return signal_count;
}

uint64_t sum_in_threads() {
  double sum = 0;
#pragma omp parallel for num_threads(3) schedule(dynamic) reduction(+ : sum)
  for (int index = 1; index <= 2000; ++index) sum += 1.0 / index;
  return std::bit_cast<uint64_t>(sum);
}

// The rank spends most of its time here, so that a signal of the library interrupts a sleep.
uint64_t sleep_in_two_ways() {
  timeval duration{0, 20'000};
  TIDEMARK_CHECK(::usleep(20'000) == 0 && ::select(0, nullptr, nullptr, nullptr, &duration) == 0);
  return 0;
}

uint64_t read_timestamp() { return __builtin_ia32_rdtsc(); }

// Tidemark does not scan generated code.
uint64_t read_hardware_random_value() {
  // 1: rdrand %rax; jnc 1b; ret
  static const volatile unsigned char kCode[] = {0x48, 0x0f, 0xc7, 0xf0, 0x73, 0xfa, 0xc3};
  static void* const page = ::mmap(nullptr, sizeof kCode, PROT_READ | PROT_WRITE | PROT_EXEC,
                                   MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::copy(std::begin(kCode), std::end(kCode), static_cast<unsigned char*>(page));
  return reinterpret_cast<uint64_t (*)()>(page)();
}

// Libraries such as OpenBLAS keep a pool of blocked threads.
void start_idle_thread() {
  static std::atomic<int> thread_id = 0;
  std::thread([] {
    thread_id = ::gettid();
    thread_id.wait(thread_id);
  }).detach();
  for (std::string call; call != std::to_string(SYS_futex);) {
    std::ifstream(fmt::format("/proc/self/task/{}/syscall", thread_id.load())) >> call;
  }
}

uint64_t get_weight(size_t index) { return 2 * index + 1; }

void verify_values(std::span<const uint64_t> values, std::span<const Summary> summaries,
                   uint64_t acknowledged_step) {
  for (size_t rank = 0; rank < summaries.size(); ++rank) {
    uint64_t checksum = 0;
    for (size_t index = 0; index < kValueCount; ++index) {
      checksum += values[rank * kValueCount + index] * get_weight(index);
    }
    TIDEMARK_CHECK(checksum == summaries[rank].checksum);
    TIDEMARK_CHECK(summaries[rank].step >= acknowledged_step);
  }
  fmt::print("rank {} has verified all values\n", tdm_get_rank());
}

}  // namespace

int main(int argument_count, char** arguments) {
  const std::map<std::string, uint64_t (*)()> sources{
      {"clocks", read_clocks},           {"random_bytes", read_random_bytes},
      {"process_ids", read_process_ids}, {"addresses", read_addresses},
      {"racy_reads", read_racy_counter}, {"signal_counts", count_signals},
      {"thread_sums", sum_in_threads},   {"timestamps", read_timestamp},
      {"sleeps", sleep_in_two_ways},     {"rdrand", read_hardware_random_value}};
  if (std::getenv("IS_SINGLE_THREADED") == nullptr) start_idle_thread();
  Worker worker;
  const size_t rank = worker.get_rank();
  const auto values = map_array<uint64_t>("values", worker.get_worker_count() * kValueCount);
  const auto summaries = map_array<Summary>("summaries", worker.get_worker_count());
  bool has_begun = false;
  uint64_t acknowledged_step = 0;
  try {
    test::run_steps([&](uint64_t step) {
      acknowledged_step = step - 1;
      has_begun = has_begun || ::access("begin", F_OK) == 0;
      uint64_t value = step;
      for (int index = 1; has_begun && index < argument_count; ++index) {
        value += sources.at(arguments[index])();
      }
      for (size_t page = 0; page < kPageCount; ++page) {
        const size_t index = page * kWordsPerPage + step % kWordsPerPage;
        uint64_t& slot = values[rank * kValueCount + index];
        slot += value;
        summaries[rank].checksum += value * get_weight(index);
      }
      summaries[rank].step = step;
    });
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
  }
  verify_values(values, summaries, acknowledged_step);
}
