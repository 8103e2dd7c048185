// Scenarios that stress fault handling, the mapping budget and the memory limit.
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <thread>

#include "common/posix.h"
#include "scenarios.h"

namespace tidemark::test {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kWordsPerPage = kPageSize / sizeof(uint64_t);

// The threads of all workers own interleaved words of the same pages.
void fault_concurrently(const Arguments& /*arguments*/) {
  constexpr size_t kWordCount = 2048 * kWordsPerPage;
  constexpr unsigned kThreadCount = 4;
  auto* levels = map_array<uint64_t>("levels", 2 * kWordCount);
  for (uint64_t step = 0; step < 8; ++step) {
    const uint64_t* input = levels + step % 2 * kWordCount;
    uint64_t* output = levels + (step + 1) % 2 * kWordCount;
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (unsigned thread = 0; thread < kThreadCount; ++thread) {
      threads.emplace_back([=] {
        const size_t stride = kThreadCount * get_worker_count();
        for (size_t index = get_rank() * kThreadCount + thread; index < kWordCount;
             index += stride) {
          const size_t other = (index + 5) % kWordCount;
          check_equal(input[other], step * other, "input", other);
          output[index] = (step + 1) * index;
        }
      });
    }
    for (uint64_t lock_id = 0; lock_id < 3; ++lock_id) {
      tdm_acquire_lock(lock_id);
      tdm_release_lock(lock_id);
    }
    threads.clear();
    tdm_wait_barrier();
  }
}

// 80,000 isolated pages would need 160,000 mappings. The argument is the application's own number.
void write_alternate_pages(const Arguments& arguments) {
  constexpr size_t kPageCount = 160000;
  for (int index = 0; index < std::stoi(arguments.at(0)); ++index) {
    const int protection = index % 2 == 0 ? PROT_READ : PROT_NONE;
    check_equal(
        ::mmap(nullptr, kPageSize, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED, 1,
        "mmap");
  }
  auto* words = map_array<uint64_t>("words", kPageCount * kWordsPerPage);
  if (get_rank() == 0) {
    for (int pass = 0; pass < 2; ++pass) {
      for (size_t page = 0; page < kPageCount; page += 2) words[page * kWordsPerPage] += page;
    }
  }
  tdm_wait_barrier();
  for (size_t page = 0; page < kPageCount; ++page) {
    check_equal(words[page * kWordsPerPage], page % 2 == 0 ? 2 * page : 0, "page", page);
  }
}

size_t count_resident_pages(void* address, size_t page_count) {
  std::vector<unsigned char> flags(page_count);
  check_equal(::mincore(address, page_count * kPageSize, flags.data()), 0, "mincore");
  return std::count_if(flags.begin(), flags.end(), [](unsigned char flag) { return flag & 1; });
}

// The argument is the memory limit in pages.
void read_beyond_memory_limit(const Arguments& arguments) {
  const size_t limit_page_count = std::stoul(arguments.at(0));
  const size_t word_count = 2 * limit_page_count * kWordsPerPage;
  auto* words = map_array<uint64_t>("words", word_count);
  for (size_t part = 0; part < 64; ++part) {
    if (part % get_worker_count() == get_rank()) {
      for (size_t index = part * word_count / 64; index < (part + 1) * word_count / 64; ++index) {
        words[index] = index;
      }
    }
    tdm_wait_barrier();
  }
  for (int pass = 0; pass < 2; ++pass) {
    for (size_t index = 0; index < word_count; ++index) {
      check_equal(words[index], index, "words", index);
    }
  }
  check_equal(count_resident_pages(words, word_count / kWordsPerPage) <= limit_page_count, 1,
              "is_within_limit");
}

void write_beyond_memory_limit(const Arguments& arguments) {
  const size_t size = 2 * std::stoul(arguments.at(0)) * kPageSize;
  auto* bytes = map_array<char>("bytes", size);
  if (get_rank() == 0) std::memset(bytes, 1, size);
}

void write_from_signal_handler(const Arguments& /*arguments*/) {
  constexpr size_t kPageCount = 256;
  static volatile uint64_t* words = nullptr;
  static std::atomic<uint64_t> signal_count = 0;
  words = map_array<uint64_t>("words", kPageCount * kWordsPerPage) + get_rank();
  std::signal(SIGALRM, [](int) {
    volatile uint64_t& word = words[signal_count++ % kPageCount * kWordsPerPage];
    word = word + 1;
  });
  // Each signal is armed by the main loop, so slow faults cannot starve it.
  const itimerval timer{.it_value = {.tv_usec = 30}};
  for (uint64_t round = 1; round <= 300; ++round) {
    ::setitimer(ITIMER_REAL, &timer, nullptr);
    tdm_wait_barrier();
    while (signal_count != round) std::this_thread::yield();
  }
  tdm_wait_barrier();
  uint64_t sum = 0;
  for (size_t page = 0; page < kPageCount; ++page) sum += words[page * kWordsPerPage];
  check_equal(sum, 300, "sum");
}

void write_from_forked_child(const Arguments& /*arguments*/) {
  volatile auto* word = map_array<uint64_t>("words", get_worker_count()) + get_rank();
  *word = 1;
  const pid_t child = ::fork();
  if (child == 0) {
    *word = 2;
    ::_exit(0);
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  check_equal(status != 0, 1, "has_child_failed");
  tdm_wait_barrier();
  check_equal(*word, 1, "word");
}

void read_after_finalization(const Arguments& /*arguments*/) {
  static const uint64_t* words = nullptr;
  auto* mapped_words = map_array<uint64_t>("words", get_worker_count() * kWordsPerPage);
  mapped_words[get_rank() * kWordsPerPage] = get_rank() + 1;
  words = mapped_words;
  std::atexit([] {
    for (unsigned rank = 0; rank < get_worker_count(); ++rank) {
      check_equal(words[rank * kWordsPerPage], rank + 1, "words", rank);
    }
  });
}

void dereference_null(const Arguments& /*arguments*/) {
  *map_array<volatile char>("byte", 1) = 0;
  volatile int* volatile pointer = nullptr;
  if (get_rank() == 1) *pointer = 1;
}

void read_past_file(const Arguments& /*arguments*/) {
  const FileDescriptor file = create_memory_file("empty", 0);
  const Mapping mapping(kPageSize, PROT_READ, MAP_SHARED, file.get());
  if (get_rank() == 1) check_equal(*reinterpret_cast<volatile char*>(mapping.data()), 0, "byte");
}

void read_past_file_with_handler(const Arguments& arguments) {
  std::signal(SIGBUS, [](int) { std::_Exit(43); });
  read_past_file(arguments);
}

void read_past_region(const Arguments& /*arguments*/) {
  if (get_rank() == 1) check_equal(map_array<volatile char>("byte", 1)[kPageSize], 0, "byte");
}

// As a Fortran runtime does, with the traditional SIGSTKSZ plus the kernel's frame.
void install_crash_handler(const Arguments& /*arguments*/) {
  const size_t size = 8192 + ::sysconf(_SC_MINSIGSTKSZ);
  auto* pages = static_cast<char*>(::mmap(nullptr, kPageSize + size, PROT_READ | PROT_WRITE,
                                          MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ::mprotect(pages, kPageSize, PROT_NONE);
  const stack_t stack{.ss_sp = pages + kPageSize, .ss_size = size};
  ::sigaltstack(&stack, nullptr);
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  action.sa_sigaction = [](int, siginfo_t* info, void*) { ::_exit(info->si_addr ? 41 : 42); };
  ::sigaction(SIGSEGV, &action, nullptr);
}

}  // namespace

Scenarios get_memory_scenarios() {
  return {{"fault_concurrently", {fault_concurrently, 0, install_crash_handler}},
          {"write_alternate_pages", {write_alternate_pages}},
          {"read_beyond_memory_limit", {read_beyond_memory_limit}},
          {"write_beyond_memory_limit", {write_beyond_memory_limit}},
          {"write_from_signal_handler", {write_from_signal_handler}},
          {"write_from_forked_child", {write_from_forked_child}},
          {"read_after_finalization", {read_after_finalization}},
          {"dereference_null", {dereference_null}},
          {"dereference_null_with_handler", {dereference_null, 0, install_crash_handler}},
          {"read_past_file", {read_past_file}},
          {"read_past_file_with_handler", {read_past_file_with_handler}},
          {"read_past_region", {read_past_region}}};
}

}  // namespace tidemark::test
