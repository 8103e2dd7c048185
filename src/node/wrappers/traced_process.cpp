#include "node/wrappers/traced_process.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <stdexcept>
#include <utility>

#include "node/wrappers/command_processes.h"

namespace tidemark {
namespace {

constexpr int kCallInstructionSize = 2;
constexpr int kCallStop = SIGTRAP | 0x80;
constexpr int kEventShift = 8;
// The kernel's internal results of interrupted calls that it will repeat.
constexpr long kRestartCall = -512;
constexpr long kRestartCallWithoutHandler = -514;

bool is_interrupted_wait(const user_regs_struct& registers) {
  const auto result = static_cast<long>(registers.rax);
  return (registers.orig_rax == SYS_wait4 && result == kRestartCall) ||
         (registers.orig_rax == SYS_rt_sigsuspend && result == kRestartCallWithoutHandler);
}

bool is_fault_signal(int number) {
  return number == SIGTRAP || number == SIGSEGV || number == SIGBUS || number == SIGILL ||
         number == SIGFPE || number == SIGSYS;
}

bool set_signal_mask(pid_t process_id, uint64_t mask) {
  return ::ptrace(PTRACE_SETSIGMASK, process_id, sizeof mask, &mask) == 0;
}

// A tracer's wait for an ended tracee passes it on to its parent.
void release_zombie(pid_t process_id) {
  TEMP_FAILURE_RETRY(::waitpid(process_id, nullptr, __WALL));
}

}  // namespace

std::optional<int> Tracee::wait_for_stop() {
  siginfo_t event{};
  if (TEMP_FAILURE_RETRY(
          ::waitid(P_PID, process_id_, &event, WEXITED | WSTOPPED | WNOWAIT | __WALL)) != 0) {
    return std::nullopt;
  }
  if (event.si_code == CLD_TRAPPED) return event.si_status;
  if (event.si_code == CLD_KILLED) fatal_signal_ = event.si_status;
  return std::nullopt;
}

bool Tracee::run_to_call_stop(user_regs_struct& registers) {
  for (int signal_number = 0;;) {
    if (::ptrace(PTRACE_SYSCALL, process_id_, 0, signal_number) != 0) return false;
    const std::optional<int> stop = wait_for_stop();
    if (!stop) return false;
    if (*stop == kCallStop) return ::ptrace(PTRACE_GETREGS, process_id_, 0, &registers) == 0;
    signal_number = *stop >> kEventShift == 0 ? *stop : 0;
    if (is_fault_signal(signal_number)) return false;
  }
}

bool Tracee::set_registers(const user_regs_struct& registers) const {
  return ::ptrace(PTRACE_SETREGS, process_id_, 0, &registers) == 0;
}

bool Tracee::read_memory(uint64_t address, void* data, size_t size) const {
  const iovec local{data, size};
  const iovec remote{reinterpret_cast<void*>(address), size};
  return std::cmp_equal(::process_vm_readv(process_id_, &local, 1, &remote, 1, 0), size);
}

bool Tracee::write_memory(uint64_t address, const void* data, size_t size) const {
  const iovec local{const_cast<void*>(data), size};
  const iovec remote{reinterpret_cast<void*>(address), size};
  return std::cmp_equal(::process_vm_writev(process_id_, &local, 1, &remote, 1, 0), size);
}

SuspendedWaiter::SuspendedWaiter(pid_t process_id) : tracee_(process_id) {
  if (::ptrace(PTRACE_SEIZE, process_id, 0,
               PTRACE_O_TRACECLONE | PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL) != 0) {
    throw std::runtime_error(fmt::format("ptrace: {}", std::strerror(errno)));
  }
  ::ptrace(PTRACE_INTERRUPT, process_id, 0, 0);
  const std::optional<int> stop = tracee_.wait_for_stop();
  if (!stop) return;
  if (*stop >> kEventShift == 0) intercepted_signal_ = *stop;
  // No handler may run on the registers of an injected call.
  is_waiting_ = *stop == (SIGTRAP | PTRACE_EVENT_STOP << kEventShift) &&
                ::ptrace(PTRACE_GETREGS, process_id, 0, &wait_registers_) == 0 &&
                is_interrupted_wait(wait_registers_) &&
                ::ptrace(PTRACE_GETSIGMASK, process_id, sizeof signal_mask_, &signal_mask_) == 0 &&
                set_signal_mask(process_id, ~uint64_t{0});
  wait_registers_.rip -= kCallInstructionSize;
  wait_registers_.rax = std::exchange(wait_registers_.orig_rax, -1);
}

SuspendedWaiter::~SuspendedWaiter() {
  const pid_t process_id = tracee_.get_process_id();
  if (is_waiting_) {
    tracee_.set_registers(wait_registers_);
    set_signal_mask(process_id, signal_mask_);
  }
  if (::ptrace(PTRACE_DETACH, process_id, 0, intercepted_signal_) == 0) return;
  // It was killed. The status of this process's own child is for its Subprocess.
  const std::optional<ProcessInfo> process = read_process_info(process_id);
  if (process && process->parent_id != ::getpid()) release_zombie(process_id);
}

long SuspendedWaiter::inject_call(long number, uint64_t first_argument, uint64_t third_argument) {
  user_regs_struct registers = wait_registers_;
  registers.rax = number;
  registers.rdi = first_argument;
  registers.rdx = third_argument;
  registers.rsi = registers.r10 = registers.r8 = 0;
  const bool has_returned = tracee_.set_registers(registers) &&
                            tracee_.run_to_call_stop(registers) &&
                            tracee_.run_to_call_stop(registers);
  return has_returned ? static_cast<long>(registers.rax) : -ESRCH;
}

Tracee SuspendedWaiter::create_copy() {
  const long result = inject_call(SYS_clone);
  if (result < 0)
    throw std::runtime_error(fmt::format("clone: {}", std::strerror(static_cast<int>(-result))));
  Tracee copy(static_cast<pid_t>(result));
  // A loop without system calls ends by SIGKILL.
  constexpr rlimit kProcessorTimeLimit{1, 1};
  if (!copy.wait_for_stop() || !copy.set_registers(wait_registers_) ||
      !set_signal_mask(copy.get_process_id(), signal_mask_) ||
      ::prlimit(copy.get_process_id(), RLIMIT_CPU, &kProcessorTimeLimit, nullptr) != 0) {
    destroy_copy(copy);
    throw std::runtime_error("its copy cannot be controlled");
  }
  return copy;
}

void SuspendedWaiter::destroy_copy(Tracee& copy) {
  ::kill(copy.get_process_id(), SIGKILL);
  while (copy.wait_for_stop()) ::ptrace(PTRACE_CONT, copy.get_process_id(), 0, 0);
  release_zombie(copy.get_process_id());
  inject_call(SYS_wait4, copy.get_process_id(), __WALL | WNOHANG);
}

}  // namespace tidemark
