// Usage: scenarios NAME. Each scenario prepares some private state, and checks it in every step
// until the file "stop" exists. The tests restart ranks meanwhile.
#include <asm/prctl.h>
#include <cpuid.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cfenv>
#include <chrono>
#include <csignal>
#include <cstring>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <tidemark/tidemark.hpp>
#include <vector>

#include "common/check.h"
#include "step_loop.h"

namespace {

using namespace std::chrono_literals;
using namespace tidemark;
using test::run_steps;

void use_threads() {
  std::atomic<bool> is_stopping = false;
  const std::jthread creator([&] {
    while (!is_stopping)
      std::jthread([] { std::this_thread::sleep_for(std::string(200, 1)[9] * 100us); });
  });
  std::thread([] { TIDEMARK_CHECK(::sleep(1000) == 0); }).detach();
  static thread_local long parallel_step = 0;
  run_steps([](long step) {
    TIDEMARK_CHECK(::dlclose(::dlopen("libresolv.so.2", RTLD_NOW)) == 0);
    std::jthread([] { TIDEMARK_CHECK(::sched_getcpu() >= 0); }).join();
#pragma omp parallel num_threads(3)
    TIDEMARK_CHECK(++parallel_step == step && ::sched_getcpu() >= 0);
  });
  is_stopping = true;
}

long use_stack(long depth) {
  std::array<volatile char, 4096> frame{};
  frame[0] = 1;
  return depth == 0 ? 0 : use_stack(depth - 1) + frame[0];
}

void grow_heap_and_stack() {
  std::vector<std::string> blocks;
  run_steps([&](long step) {
    blocks.emplace_back(step % 16 == 0 ? 300'000 : 20'000, static_cast<char>(step));
    TIDEMARK_CHECK(blocks[step / 2].back() == static_cast<char>(step / 2 + 1));
    TIDEMARK_CHECK(use_stack(std::min(step, 1500L)) == std::min(step, 1500L));
  });
}

std::array<std::atomic<long>, NSIG> signal_counts{};

void count_signal(int signal) { ++signal_counts[signal]; }

void check_identity() {
  const pid_t process_id = ::getpid();
  std::signal(SIGUSR1, count_signal);
  std::recursive_mutex mutex;
  const std::scoped_lock lock(mutex);
  std::atomic<bool> is_stopping = false;
  std::jthread thread([&] { is_stopping.wait(false); });
  run_steps([&](long step) {
    if (step == 3 && tdm_get_rank() == 1) TIDEMARK_CHECK(std::system("echo once >>commands") == 0);
    TIDEMARK_CHECK(::getpid() == process_id);
    TIDEMARK_CHECK(std::raise(SIGUSR1) == 0 && signal_counts[SIGUSR1] == step);
    TIDEMARK_CHECK(::kill(process_id, 0) == 0 && ::pthread_kill(thread.native_handle(), 0) == 0);
    pthread_attr_t attributes;
    TIDEMARK_CHECK(::pthread_getattr_np(thread.native_handle(), &attributes) == 0);
    ::pthread_attr_destroy(&attributes);
    const std::scoped_lock second_lock(mutex);
  });
  is_stopping = true;
  is_stopping.notify_one();
}

void use_signals_and_clocks() {
  // Tidemark suspends threads with the last of these.
  const std::array signals{SIGUSR1, SIGUSR2, SIGRTMAX - 1};
  for (const int signal : signals) std::signal(signal, count_signal);
  sigset_t mask{};
  ::sigaddset(&mask, SIGALRM);
  ::pthread_sigmask(SIG_BLOCK, &mask, nullptr);
  ::alarm(1000);
  std::fesetround(FE_UPWARD);
  auto previous_time = std::chrono::steady_clock::now();
  run_steps([&](long step) {
    for (const int signal : signals) {
      TIDEMARK_CHECK(std::raise(signal) == 0 && signal_counts[signal] == step);
    }
    ::pthread_sigmask(SIG_BLOCK, nullptr, &mask);
    TIDEMARK_CHECK(::sigismember(&mask, SIGALRM) && !::sigismember(&mask, SIGUSR1));
    TIDEMARK_CHECK(std::fegetround() == FE_UPWARD);
    const auto now = std::chrono::steady_clock::now();
    TIDEMARK_CHECK(now >= previous_time && now < previous_time + 500s);
    // A replay that read another time would commit other bytes.
    map_array<long>("times", tdm_get_worker_count())[tdm_get_rank()] = now.time_since_epoch() / 1ns;
    previous_time = now;
  });
  TIDEMARK_CHECK(::alarm(0) > 500);
}

// A restore keeps the program's pending signal, but not those that would end or stop it.
void keep_signals_pending() {
  const std::array signals{SIGUSR1, SIGTERM, SIGTSTP};
  sigset_t mask{};
  for (const int signal : signals) ::sigaddset(&mask, signal);
  ::pthread_sigmask(SIG_BLOCK, &mask, nullptr);
  for (const int signal : signals) TIDEMARK_CHECK(std::raise(signal) == 0);
  run_steps([](long) {});
  ::sigpending(&mask);
  for (const int signal : signals) {
    const bool is_expected = signal == SIGUSR1 || tdm_get_restart_count() == 0;
    TIDEMARK_CHECK(::sigismember(&mask, signal) == static_cast<int>(is_expected));
  }
}

// Several checkpoints are due between the handler and the exit.
void exit_after_sigterm() {
  std::signal(SIGTERM, count_signal);
  std::optional<std::chrono::steady_clock::time_point> exit_time;
  run_steps([&](long) {
    const auto now = std::chrono::steady_clock::now();
    if (signal_counts[SIGTERM] != 0 && !exit_time) exit_time = now + 2s;
    if (exit_time && now > *exit_time) std::exit(128 + SIGTERM);
  });
}

// A replay takes as long as the computation.
void compute_until_sigterm() {
  std::signal(SIGTERM, [](int) { ::_exit(128 + SIGTERM); });
  run_steps([](long) {
    for (std::atomic<long> count = 0; count < 3'000'000; ++count) continue;
  });
}

void use_large_heap() {
  constexpr size_t kUsedSize = size_t{64} << 20;
  auto* const bytes = static_cast<char*>(std::calloc(size_t{2} << 30, 1));
  std::memset(bytes, 1, kUsedSize);
  run_steps([&](long step) { TIDEMARK_CHECK(bytes[step * 4099 % kUsedSize]++ == 1); });
  std::free(bytes);
}

// A barrier on another thread postpones a due checkpoint to the initial thread's next
// synchronization. So rank 1 evicts pages before each checkpoint and fetches them after it, within
// one segment.
void refetch_after_checkpoints() {
  constexpr size_t kWordsPerPage = 512;
  constexpr size_t kPageCount = 6144;
  const std::span<size_t> table = map_array<size_t>("table", kPageCount * kWordsPerPage);
  const size_t part_size = kPageCount / tdm_get_worker_count();
  for (size_t index = 0; index < part_size; ++index) {
    const size_t page = tdm_get_rank() * part_size + index;
    table[page * kWordsPerPage] = page + 1;
    if (index % 512 == 511) wait_barrier();
  }
  const auto verify_table = [&] {
    for (size_t page = 0; tdm_get_rank() == 1 && page < kPageCount; ++page) {
      TIDEMARK_CHECK(table[page * kWordsPerPage] == page + 1);
    }
  };
  run_steps(
      [&](long) {
        verify_table();
        TIDEMARK_CHECK(tdm_signal_condition(0) == TDM_OK);
        verify_table();
      },
      [] { std::thread([] { wait_barrier(); }).join(); });
}

// Every rank rewrites its part of every page, so a log of the others' changes would have 53 MiB per
// step. The next commit is alternately that of a release and that of a condition wait.
void share_all_pages() {
  constexpr size_t kPageCount = 20480;
  constexpr size_t kWordsPerPage = 512;
  constexpr uint64_t kIncrement = 0x0101'0101'0101'0101;
  const size_t rank = tdm_get_rank();
  const size_t rank_count = tdm_get_worker_count();
  const size_t part_size = kWordsPerPage / rank_count;
  const std::span<uint64_t> words = map_array<uint64_t>("words", kPageCount * kWordsPerPage);
  const std::span<long> counts = map_array<long>("counts", rank_count);
  run_steps([&](long step) {
    for (size_t page = 0; page < kPageCount; ++page) {
      const auto get_part = [&](size_t writer) {
        return words.subspan(page * kWordsPerPage + writer % rank_count * part_size, part_size);
      };
      // The first two words of a part alternate, so that a neighbour can read one of them.
      TIDEMARK_CHECK(get_part(rank + 1)[(step - 1) % 2] == (step - 1) * page);
      get_part(rank)[step % 2] = step * page;
      for (uint64_t& word : get_part(rank).subspan(2)) {
        TIDEMARK_CHECK(std::exchange(word, step * kIncrement) == (step - 1) * kIncrement);
      }
    }
    TIDEMARK_CHECK(tdm_acquire_lock(0) == TDM_OK && ++counts[rank] == step);
    if (step % 2 == 0) TIDEMARK_CHECK(tdm_wait_condition(0, 0, 0) >= 0);
    // A critical section reads a page that the commit checkpoint has left out.
    TIDEMARK_CHECK(words[step % kPageCount * kWordsPerPage + rank * part_size + 2] ==
                   step * kIncrement);
    TIDEMARK_CHECK(tdm_release_lock(0) == TDM_OK);
  });
}

bool is_processor_older = false;

void emulate_cpuid(int, siginfo_t*, void* context) {
  greg_t* const registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  std::array<unsigned, 4> values{};
  ::syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
  __cpuid_count(registers[REG_RAX], registers[REG_RCX], values[0], values[1], values[2], values[3]);
  ::syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
  if (is_processor_older && registers[REG_RAX] == 1) values[2] &= ~bit_SSE4_2;
  if (!is_processor_older && static_cast<unsigned>(registers[REG_RAX]) == 0x80000001)
    values[2] |= bit_XOP;
  registers[REG_RAX] = values[0];
  registers[REG_RBX] = values[1];
  registers[REG_RCX] = values[2];
  registers[REG_RDX] = values[3];
  registers[REG_RIP] += 2;
}

void trap_cpuid() {
  struct sigaction action {};
  action.sa_sigaction = emulate_cpuid;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGSEGV, &action, nullptr);
  ::syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
}

}  // namespace

// The dynamic loader calls this resolver before libtidemark's constructor, which precedes all
// others. The new process lacks SSE 4.2.
extern "C" auto imitate_older_processor() -> void (*)() {
  is_processor_older = ::access("older-processor", F_OK) == 0;
  if (is_processor_older) trap_cpuid();
  return [] {};
}
[[gnu::ifunc("imitate_older_processor")]] void require_resolver();

int main(int argument_count, char** arguments) try {
  TIDEMARK_CHECK(argument_count == 2);
  require_resolver();
  // The process has the obsolete XOP.
  if (std::string_view(arguments[0]) == "with-xop") trap_cpuid();
  const std::map<std::string, void (*)()> scenarios{
      {"count_steps", [] { run_steps([](long) {}); }},
      {"use_threads", use_threads},
      {"grow_heap_and_stack", grow_heap_and_stack},
      {"check_identity", check_identity},
      {"use_signals_and_clocks", use_signals_and_clocks},
      {"keep_signals_pending", keep_signals_pending},
      {"exit_after_sigterm", exit_after_sigterm},
      {"compute_until_sigterm", compute_until_sigterm},
      {"use_large_heap", use_large_heap},
      {"share_all_pages", share_all_pages},
      {"refetch_after_checkpoints", refetch_after_checkpoints}};
  const Worker worker;
  scenarios.at(arguments[1])();
  fmt::print("rank {} has restart_count={}\n", worker.get_rank(), worker.get_restart_count());
} catch (const Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
