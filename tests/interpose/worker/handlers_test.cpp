// SIGSEGV handlers that the application installs after tdm_init_worker.
#include <sys/wait.h>

#include <csetjmp>
#include <csignal>
#include <thread>

#include "common/pages.h"
#include "common/posix.h"
#include "shared_bytes.h"

namespace tidemark::test {
namespace {

sigjmp_buf recovery_point;
int* volatile null_pointer = nullptr;

void recover_from_signal(int) { siglongjmp(recovery_point, 1); }

bool reaches_handler(void (*crash)()) {
  if (sigsetjmp(recovery_point, 1) != 0) return true;
  crash();
  return false;
}

[[gnu::no_sanitize("undefined")]] void dereference_null() { *null_pointer = 1; }

void overflow_stack() {
  while (true) *static_cast<volatile char*>(alloca(1024)) = 0;
}

void check_sharing() {
  const std::string pattern = make_pattern(1 << 20);
  char* bytes = map_remote_bytes(pattern);
  EXPECT_TRUE(bytes == pattern);
  tdm_wait_barrier();
  if (get_rank() == 1) bytes[kPageSize] = '-';
  tdm_wait_barrier();
  EXPECT_EQ(bytes[kPageSize], '-');
}

void install_handler(void (*handler)(int), int flags) {
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = flags;
  ASSERT_EQ(::sigaction(SIGSEGV, &action, nullptr), 0);
}

TEST(Handlers, SignalReturnsTheApplicationsHandler) {
  std::signal(SIGSEGV, SIG_DFL);
  check_sharing();
  EXPECT_EQ(std::signal(SIGSEGV, recover_from_signal), SIG_DFL);
  check_sharing();
  EXPECT_TRUE(reaches_handler(dereference_null));
  EXPECT_EQ(std::signal(SIGSEGV, SIG_DFL), recover_from_signal);
}

TEST(Handlers, OnlyACrashResetsAOneShotHandler) {
  ::sysv_signal(SIGSEGV, recover_from_signal);
  check_sharing();
  EXPECT_TRUE(reaches_handler(dereference_null));
  struct sigaction action {};
  ASSERT_EQ(::sigaction(SIGSEGV, nullptr, &action), 0);
  EXPECT_EQ(action.sa_handler, SIG_DFL);
  check_sharing();
}

// _SC_MINSIGSTKSZ also counts registers that this process does not use.
size_t measure_signal_frame() {
  static char* volatile handler_frame = nullptr;
  std::vector<char> memory(1 << 20);
  const stack_t stack{.ss_sp = memory.data(), .ss_size = memory.size()};
  stack_t previous_stack{};
  ::sigaltstack(&stack, &previous_stack);
  struct sigaction action {};
  action.sa_handler = [](int) { handler_frame = static_cast<char*>(__builtin_frame_address(0)); };
  action.sa_flags = SA_ONSTACK;
  ::sigaction(SIGUSR1, &action, nullptr);
  std::raise(SIGUSR1);
  ::sigaltstack(&previous_stack, nullptr);
  return memory.data() + memory.size() - handler_frame;
}

TEST(Handlers, SmallAlternateStackSuffices) {
  std::thread([] {
    // A signal frame and 2 KiB, above a guard area.
    constexpr size_t kGuardSize = 64 * kPageSize;
    const size_t size = measure_signal_frame() + 2048;
    const Mapping memory(kGuardSize + size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS);
    ASSERT_EQ(::mprotect(memory.data(), kGuardSize, PROT_NONE), 0);
    const stack_t stack{.ss_sp = memory.data() + kGuardSize, .ss_size = size};
    stack_t previous_stack{};
    ASSERT_EQ(::sigaltstack(&stack, &previous_stack), 0);
    install_handler(recover_from_signal, SA_ONSTACK);
    check_sharing();
    EXPECT_TRUE(reaches_handler(dereference_null));
    EXPECT_TRUE(reaches_handler(overflow_stack));
    ::sigaltstack(&previous_stack, nullptr);
  }).join();
}

TEST(Handlers, ChildOfVforkChangesOnlyItsOwnAction) {
  install_handler(recover_from_signal, 0);
  const pid_t child = ::vfork();
  if (child == 0) {
    std::signal(SIGSEGV, SIG_DFL);
    ::_exit(0);
  }
  ASSERT_EQ(::waitpid(child, nullptr, 0), child);
  EXPECT_TRUE(reaches_handler(dereference_null));
}

TEST(Crash, HandlerReportsAndRaisesTheSignalAgain) {
  std::signal(SIGSEGV, [](int signal) {
    const std::string_view report = "report of the application\n";
    if (::write(STDERR_FILENO, report.data(), report.size()) < 0) return;
    std::signal(signal, SIG_DFL);
    std::raise(signal);
  });
  check_sharing();
  if (get_rank() == 1) dereference_null();
}

}  // namespace
}  // namespace tidemark::test
