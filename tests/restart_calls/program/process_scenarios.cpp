#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>
#include <x86intrin.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <mutex>
#include <thread>

#include "restart/system/raw_system_call.h"
#include "restart_calls/program/scenarios.h"

namespace tidemark::test {
namespace {

using namespace std::chrono_literals;

class StateHash {
 public:
  template <class Value>
  void add_value(const Value& value) {
    const std::string_view bytes(reinterpret_cast<const char*>(&value), sizeof value);
    hash_ = hash_ * 31 + std::hash<std::string_view>()(bytes);
  }
  uint64_t get_hash() const { return hash_; }

 private:
  uint64_t hash_ = 0;
};

void hash_nondeterministic_values(StateHash& hash) {
  timeval time_of_day{};
  timespec time{};
  rusage usage{};
  tms process_times{};
  uint64_t random_value = 0;
  ::gettimeofday(&time_of_day, nullptr);
  std::timespec_get(&time, TIME_UTC);
  ::getrusage(RUSAGE_SELF, &usage);
  hash.add_value(::times(&process_times));
  REQUIRE(::getrandom(&random_value, sizeof random_value, 0) == sizeof random_value);
  hash.add_value(time_of_day);
  hash.add_value(time);
  hash.add_value(usage);
  hash.add_value(random_value);
  hash.add_value(std::chrono::steady_clock::now());
  hash.add_value(std::time(nullptr));
  hash.add_value(std::clock());
  hash.add_value(::getpid());
  hash.add_value(::getppid());
  hash.add_value(::syscall(SYS_gettid));
  std::ifstream("/dev/urandom").read(reinterpret_cast<char*>(&random_value), sizeof random_value);
  hash.add_value(random_value);
  void* const block = std::malloc(1 << 20);
  hash.add_value(block);
  hash.add_value(std::realloc(block, 64 << 20));
}

// No redirection changes a pointer that the program has copied before.
int (*volatile read_clock_directly)(clockid_t, timespec*) = nullptr;
[[gnu::constructor]] void copy_clock_function() { read_clock_directly = ::clock_gettime; }

void read_nondeterministic_values(bool is_strict) {
  take_checkpoint();
  StateHash hash;
  std::ofstream output("values.txt");
  for (int step = 0; step < 3; ++step) {
    hash_nondeterministic_values(hash);
    if (is_strict) {
      timespec time{};
      read_clock_directly(CLOCK_REALTIME, &time);
      hash.add_value(time);
      hash.add_value(::sched_getcpu());
    }
    output << hash.get_hash() << std::endl;
    std::puts("step");
    std::fflush(stdout);
    commit_interval(hash.get_hash());
  }
}

// The test restores it with another origin of the monotonic clock.
void wait_for_deadlines() {
  take_checkpoint();
  auto previous_time = std::chrono::steady_clock::now();
  commit_interval();
  for (int step = 0; step < 2; ++step) {
    const auto time = std::chrono::steady_clock::now();
    REQUIRE(time >= previous_time && time < previous_time + 1h);
    timespec deadline{};
    ::clock_gettime(CLOCK_MONOTONIC, &deadline);
    REQUIRE(::clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, nullptr) == 0);
    std::timed_mutex mutex;
    mutex.lock();
    REQUIRE(!mutex.try_lock_until(time + 5ms));
    REQUIRE(std::chrono::steady_clock::now() >= time + 5ms);
    previous_time = time;
  }
}

std::atomic<int> signal_count = 0;

void count_signals() {
  struct sigaction action {};
  action.sa_handler = [](int) {
    if (::access(".", F_OK) == 0) ++signal_count;
  };
  action.sa_flags = SA_ONSTACK;
  ::sigfillset(&action.sa_mask);
  ::sigaction(SIGUSR1, &action, nullptr);
}

// A trap is fatal while SIGSYS is blocked.
void block_all_signals() {
  count_signals();
  // It has no room for a trap's signal frame.
  static std::array<char, 4096> memory;
  stack_t stack{.ss_sp = memory.data(), .ss_size = memory.size()};
  REQUIRE(::sigaltstack(&stack, nullptr) == 0);
  take_checkpoint();
  commit_interval();
  REQUIRE(::sigaltstack(nullptr, &stack) == 0);
  REQUIRE(stack.ss_sp == memory.data() && stack.ss_size == memory.size() && stack.ss_flags == 0);
  sigset_t signals;
  ::sigfillset(&signals);
  ::sigprocmask(SIG_SETMASK, &signals, nullptr);
  REQUIRE(::kill(::getpid(), SIGUSR1) == 0 && ::access(".", F_OK) == 0 && signal_count == 0);
  ::sigdelset(&signals, SIGUSR1);
  ::sigsuspend(&signals);
  REQUIRE(::pthread_kill(::pthread_self(), SIGUSR1) == 0 && signal_count == 1);
  ::sigprocmask(SIG_SETMASK, &signals, nullptr);
  REQUIRE(signal_count == 2);
  std::thread([] { REQUIRE(::access(".", F_OK) == 0); }).join();
}

void wait_until_blocked(const std::atomic<long>& thread_id, long system_call) {
  for (std::string number; number != std::to_string(system_call);) {
    std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/syscall") >> number;
  }
}

// Cancellation unwinds the SIGSYS handler, and the C library verifies its signal's sender.
void cancel_blocked_thread() {
  take_checkpoint();
  commit_interval();
  static std::array<int, 2> pipe{};
  static std::atomic<long> thread_id = 0;
  REQUIRE(::pipe(pipe.data()) == 0);
  std::thread thread([] {
    thread_id = call_kernel(SYS_gettid);
    char byte = 0;
    REQUIRE(::read(pipe[0], &byte, 1) == 2);
  });
  wait_until_blocked(thread_id, SYS_read);
  REQUIRE(::pthread_cancel(thread.native_handle()) == 0);
  thread.join();
}

// Runs `operation` in the second of three intervals.
std::function<void()> run_once(std::function<void()> operation, bool takes_checkpoint = false) {
  return [=] {
    count_signals();
    take_checkpoint();
    commit_interval();
    operation();
    commit_interval();
    if (takes_checkpoint) take_checkpoint();
    commit_interval();
  };
}

void run_subprocess() { REQUIRE(std::system("echo once >> subprocess.txt") == 0); }

// posix_spawn() does this from glibc 2.39, and continues with clone() after EINVAL or ENOSYS.
void clone_with_cleared_handlers() {
  constexpr long kClone3 = 435;
  // The fields `flags` and `exit_signal` of struct clone_args.
  std::array<uint64_t, 8> options{uint64_t{1} << 32, 0, 0, 0, SIGCHLD};
  long child_id = ::syscall(kClone3, options.data(), sizeof options);
  if (child_id < 0 && (errno == EINVAL || errno == ENOSYS)) child_id = ::fork();
  if (child_id == 0) ::_exit(::access(".", F_OK));
  int status = -1;
  REQUIRE(::waitpid(static_cast<pid_t>(child_id), &status, 0) == child_id && status == 0);
}

// Address randomization moves a library by less than 16 TiB.
void compare_child_library_address() {
  REQUIRE(std::system("grep -m 1 'libc[.-]' /proc/self/maps > child_maps.txt") == 0);
  long child_address = 0;
  REQUIRE(!(std::ifstream("child_maps.txt") >> std::hex >> child_address).fail());
  const auto own_address = reinterpret_cast<long>(::dlsym(RTLD_DEFAULT, "getpgid"));
  REQUIRE(std::abs(child_address - own_address) > 1L << 44);
}

std::atomic<long> waiting_thread_id = 0;
std::atomic<bool> should_end_wait = false;

// Starts a thread before the filter. It blocks all signals, and waits in the call `system_call`.
void start_signal_thread(long system_call) {
  std::thread([=] {
    sigset_t all_signals;
    sigset_t no_signals;
    ::sigfillset(&all_signals);
    ::sigemptyset(&no_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    waiting_thread_id = call_kernel(SYS_gettid);
    while (!should_end_wait) {
      if (system_call == SYS_rt_sigtimedwait) ::sigwaitinfo(&all_signals, nullptr);
      if (system_call == SYS_rt_sigsuspend) ::sigsuspend(&no_signals);
      if (system_call == SYS_ppoll) ::ppoll(nullptr, 0, nullptr, &no_signals);
    }
    REQUIRE(::access(".", F_OK) == 0);
    waiting_thread_id = 0;
  }).detach();
  wait_until_blocked(waiting_thread_id, system_call);
}

void end_signal_thread() {
  count_signals();
  should_end_wait = true;
  while (const long thread_id = waiting_thread_id) {
    call_kernel(SYS_tgkill, get_real_process_id(), thread_id, SIGUSR1);
    std::this_thread::sleep_for(1ms);
  }
}

// The C library does this in each name lookup.
void connect_to_absent_daemon() {
  const int socket = ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_un address{AF_UNIX, "absent-daemon"};
  REQUIRE(::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address) == -1);
  REQUIRE(errno == ENOENT && ::close(socket) == 0);
  // Python does this in `import subprocess`.
  REQUIRE(::close(::epoll_create1(EPOLL_CLOEXEC)) == 0);
}

// The call log cannot see this call, as it cannot see RDRAND.
void write_untrapped_value() { std::ofstream("value.txt") << call_kernel(SYS_getpid) << std::endl; }

void write_untrapped_run() {
  take_checkpoint();
  commit_interval();
  std::ofstream file("run.txt");
  for (int line = 0; line < 100; ++line) file << line << std::endl;
  file << call_kernel(SYS_getpid) << std::endl;
  commit_interval();
}

void read_large_file() {
  std::string buffer(2 << 20, '\0');
  std::ifstream("/dev/zero").read(buffer.data(), std::ssize(buffer));
}

void map_file(int protection, int flags) {
  const int file = ::open("mapped.bin", O_RDWR | O_CREAT, 0600);
  REQUIRE(::ftruncate(file, 4096) == 0);
  REQUIRE(::mmap(nullptr, 4096, protection, flags, file, 0) != MAP_FAILED);
}

// Under SCHED_BATCH, the woken thread does not preempt the initial one on their only processor.
void wake_thread_before_commit() {
  static sem_t semaphore;
  static std::atomic<long> thread_id = 0;
  cpu_set_t processors{};
  CPU_SET(::sched_getcpu(), &processors);
  REQUIRE(::sched_setaffinity(0, sizeof processors, &processors) == 0);
  REQUIRE(::sem_init(&semaphore, 0, 0) == 0);
  std::thread([] {
    const sched_param parameters{};
    REQUIRE(::sched_setscheduler(0, SCHED_BATCH, &parameters) == 0);
    thread_id = call_kernel(SYS_gettid);
    while (true) ::sem_wait(&semaphore);
  }).detach();
  wait_until_blocked(thread_id, SYS_futex);
  take_checkpoint();
  REQUIRE(::sem_post(&semaphore) == 0);
  commit_interval();
}

// The thread's futex stands for a mutex of the worker outside kLibraryHeapRange.
void block_thread_in_fault_handler() {
  static std::atomic<long> thread_id = 0;
  static sem_t semaphore;
  REQUIRE(::sem_init(&semaphore, 0, 0) == 0);
  std::thread([] {
    thread_id = call_kernel(SYS_gettid);
    while (true) ::sem_wait(&semaphore);
  }).detach();
  wait_until_blocked(thread_id, SYS_futex);
  take_checkpoint();
  REQUIRE(!requires_commit_checkpoint(/*faulting_count=*/0));
  REQUIRE(requires_commit_checkpoint(/*faulting_count=*/1));
}

void signal_thread_during_checkpoint() {
  static std::atomic<bool> has_handled_signal = false;
  static std::atomic<long> thread_id = 0;
  std::signal(SIGUSR2, [](int) { has_handled_signal = true; });
  std::thread([] {
    thread_id = call_kernel(SYS_gettid);
    thread_id.wait(thread_id);
  }).detach();
  wait_until_blocked(thread_id, SYS_futex);
  take_checkpoint([] {
    call_kernel(SYS_tgkill, get_real_process_id(), thread_id.load(), SIGUSR2);
    while (!has_handled_signal) ::sched_yield();
  });
  commit_interval();
}

// A pool thread, which works once if `has_task` and is otherwise blocked.
void keep_pool_thread(bool has_task) {
  static pthread_barrier_t barrier;
  static std::atomic<long> thread_id = 0;
  static std::atomic<bool> has_worked = false;
  ::pthread_barrier_init(&barrier, nullptr, 2);
  std::thread([] {
    thread_id = call_kernel(SYS_gettid);
    for (;; has_worked = true) ::pthread_barrier_wait(&barrier);
  }).detach();
  wait_until_blocked(thread_id, SYS_futex);
  run_once([&] {
    if (has_task) ::pthread_barrier_wait(&barrier);
    while (has_task && !has_worked) ::sched_yield();
  })();
}

}  // namespace

Scenarios get_preparations() {
  return {{"wait_in_sigwait", [] { start_signal_thread(SYS_rt_sigtimedwait); }},
          {"wait_in_sigsuspend", [] { start_signal_thread(SYS_rt_sigsuspend); }},
          {"wait_in_ppoll", [] { start_signal_thread(SYS_ppoll); }}};
}

Scenarios get_process_scenarios() {
  return {{"read_values", [] { read_nondeterministic_values(false); }},
          {"read_values_of_strict_mode", [] { read_nondeterministic_values(true); }},
          {"wait_for_deadlines", wait_for_deadlines},
          {"cancel_blocked_thread", cancel_blocked_thread},
          {"block_all_signals", block_all_signals},
          {"wait_in_sigwait", end_signal_thread},
          {"wait_in_sigsuspend", end_signal_thread},
          {"wait_in_ppoll", end_signal_thread},
          {"clone_with_cleared_handlers", clone_with_cleared_handlers},
          {"compare_child_library_address", compare_child_library_address},
          {"run_subprocess", run_once(run_subprocess)},
          {"run_subprocess_before_checkpoint", run_once(run_subprocess, true)},
          {"connect_to_absent_daemon", run_once(connect_to_absent_daemon)},
          {"keep_child", run_once([] { REQUIRE(::popen("cat", "w") != nullptr); }, true)},
          {"keep_socket", run_once([] { ::socket(AF_UNIX, SOCK_STREAM, 0); }, true)},
          {"write_from_thread", run_once([] { std::thread([] { std::ofstream("a"); }).join(); })},
          {"write_untrapped_value", run_once(write_untrapped_value)},
          {"write_untrapped_run", write_untrapped_run},
          {"read_large_file", run_once(read_large_file)},
          {"map_shared_file", run_once([] { map_file(PROT_WRITE, MAP_SHARED); })},
          {"map_private_file", run_once([] { map_file(PROT_READ, MAP_PRIVATE); })},
          {"keep_mapped_file", [] { map_file(PROT_READ, MAP_PRIVATE), run_once([] {})(); }},
          {"start_thread", run_once([] { std::thread([] {}).join(); })},
          {"wake_thread_before_commit", wake_thread_before_commit},
          {"block_thread_in_fault_handler", block_thread_in_fault_handler},
          {"signal_thread_during_checkpoint", signal_thread_during_checkpoint},
          {"keep_idle_thread", [] { keep_pool_thread(false); }},
          {"wake_idle_thread", [] { keep_pool_thread(true); }},
          {"handle_signal", run_once([] { ::kill(::getpid(), SIGUSR1); })},
          {"read_timestamp", run_once([] { REQUIRE(__rdtsc() != 0); })},
          {"make_unlisted_call", run_once([] { ::getpriority(PRIO_PROCESS, 0); })},
          {"make_inline_call", run_once([] { call_kernel(SYS_getsid, 0); })}};
}

}  // namespace tidemark::test
