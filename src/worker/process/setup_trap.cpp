#include "worker/process/setup_trap.h"

#include <linux/audit.h>
#include <ucontext.h>

#include <csignal>
#include <cstdlib>

#include "channel/setup_announcer.h"
#include "protocol/types/replay_host.h"
#include "restart/files/interface.h"
#include "restart/system/proc_files.h"
#include "worker/process/setup_calls.h"

#if defined(__x86_64__)
// The only instructions whose system calls do not trap. The first function has the parameters of
// invoke_system_call(), and the second returns from a signal handler.
extern "C" long tidemark_call_untrapped(long number,
                                        const tidemark::SystemCallArguments& arguments);
extern "C" void tidemark_return_untrapped();
extern "C" const char tidemark_untrapped_end[];
asm(R"(
  .pushsection .text
  .hidden tidemark_call_untrapped, tidemark_return_untrapped, tidemark_untrapped_end
  .globl tidemark_call_untrapped, tidemark_return_untrapped, tidemark_untrapped_end
tidemark_call_untrapped:
  .cfi_startproc
  endbr64
  mov %rdi, %rax
  mov 0(%rsi), %rdi
  mov 16(%rsi), %rdx
  mov 24(%rsi), %r10
  mov 32(%rsi), %r8
  mov 40(%rsi), %r9
  mov 8(%rsi), %rsi
  syscall
  ret
  .cfi_endproc
  nop
tidemark_return_untrapped:
  mov $15, %rax
  syscall
  nop
tidemark_untrapped_end:
  .popsection
)");
#endif

namespace tidemark {
namespace {

#if defined(__x86_64__)
// From the headers of Linux 5.11.
constexpr int kSetSyscallUserDispatch = 59;
constexpr int kUserDispatchCode = 2;
constexpr unsigned long kHasRestorer = 0x04000000;
constexpr int kInstructionSize = 2;

template <class... Arguments>
long call_untrapped(long number, Arguments... arguments) {
  return tidemark_call_untrapped(number, {to_system_call_argument(arguments)...});
}

// Uses syscall user dispatch, which unlike a seccomp filter can be removed.
class SetupTrap {
 public:
  bool start_trapping(SetupAnnouncer announcer, bool is_displaced);
  void stop_trapping();

 private:
  static void handle_signal(int signal, siginfo_t* info, void* context);
  long execute_call(long number, const SystemCallArguments& arguments, ucontext_t& context);

  SetupAnnouncer announcer_;
  bool is_trapping_ = false;
  bool is_displaced_ = false;
  // The program's action for SIGSYS.
  KernelSignalAction program_action_;
};

constinit SetupTrap trap;

bool SetupTrap::start_trapping(SetupAnnouncer announcer, bool is_displaced) {
  unsigned long blocked_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, nullptr, &blocked_signals, sizeof blocked_signals);
  if ((blocked_signals & to_signal_bit(SIGSYS)) != 0 || read_status_field("TracerPid:", 10) != 0)
    return false;
  announcer_ = announcer;
  is_displaced_ = is_displaced;
  const KernelSignalAction action{reinterpret_cast<unsigned long>(&handle_signal),
                                  SA_SIGINFO | SA_NODEFER | kHasRestorer,
                                  reinterpret_cast<unsigned long>(&tidemark_return_untrapped)};
  call_kernel(SYS_rt_sigaction, SIGSYS, &action, &program_action_, sizeof action.mask);
  is_trapping_ = true;
  const long begin = to_system_call_argument(&tidemark_call_untrapped);
  const long end = to_system_call_argument(&tidemark_untrapped_end[0]);
  if (call_untrapped(SYS_prctl, kSetSyscallUserDispatch, 1, begin, end - begin, 0) == 0)
    return true;
  stop_trapping();
  return false;
}

void SetupTrap::stop_trapping() {
  if (!std::exchange(is_trapping_, false)) return;
  call_untrapped(SYS_prctl, kSetSyscallUserDispatch, 0, 0, 0, 0);
  call_kernel(SYS_rt_sigaction, SIGSYS, &program_action_, nullptr, sizeof program_action_.mask);
}

long SetupTrap::execute_call(long number, const SystemCallArguments& arguments,
                             ucontext_t& context) {
  if (number == SYS_rt_sigaction && static_cast<int>(arguments[0]) == SIGSYS) {
    const KernelSignalAction old_action = program_action_;
    if (arguments[1] != 0) program_action_ = *reinterpret_cast<KernelSignalAction*>(arguments[1]);
    if (arguments[2] != 0) *reinterpret_cast<KernelSignalAction*>(arguments[2]) = old_action;
    return 0;
  }
  const long result = tidemark_call_untrapped(number, arguments);
  // The return from the handler sets the mask from the context.
  if (number == SYS_rt_sigprocmask)
    call_untrapped(SYS_rt_sigprocmask, SIG_BLOCK, nullptr, &context.uc_sigmask, sizeof(long));
  return result;
}

void SetupTrap::handle_signal(int /*signal*/, siginfo_t* info, void* context) {
  ucontext_t& user_context = *static_cast<ucontext_t*>(context);
  greg_t* registers = user_context.uc_mcontext.gregs;
  const SystemCallArguments arguments{registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                                      registers[REG_R10], registers[REG_R8],  registers[REG_R9]};
  const bool is_trapped_call = info->si_code == kUserDispatchCode;
  if (is_trapped_call && info->si_arch == AUDIT_ARCH_X86_64 &&
      is_free_of_effects(info->si_syscall, arguments, tidemark_call_untrapped)) {
    if (trap.is_displaced_) record_displaced_call(info->si_syscall, arguments);
    registers[REG_RAX] = trap.execute_call(info->si_syscall, arguments, user_context);
    return;
  }
  // No handler of the program runs between these two calls.
  const unsigned long all_signals = ~0UL;
  call_untrapped(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, nullptr, sizeof all_signals);
  trap.stop_trapping();
  if (trap.is_displaced_) record_displaced_gap();
  trap.announcer_.announce_effect();
  if (is_trapped_call) {
    // The kernel has restored the call's number.
    registers[REG_RIP] -= kInstructionSize;
  } else {
    call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), get_real_thread_id(), SIGSYS, info);
  }
}
#else
struct SetupTrap {
  bool start_trapping(SetupAnnouncer /*announcer*/, bool /*is_displaced*/) { return false; }
  void stop_trapping() {}
};

constinit SetupTrap trap;
#endif

}  // namespace

void start_setup_trap(bool has_earlier_code) {
  char* value = std::getenv(kSetupTrapVariable);
  const char* descriptor_list = std::getenv(kChannelVariable);
  if (value == nullptr || *value == '0' || descriptor_list == nullptr) return;
  const bool is_displaced = *value - '0' == to_index(SetupTrapMode::displaced);
  // Another program of this process or of a child starts after the announcement.
  *value = '0';
  const SetupAnnouncer announcer(descriptor_list);
  // The setup may make no call of its own.
  if (is_displaced) record_displaced_call(SYS_getpid, {});
  if (!has_earlier_code && trap.start_trapping(announcer, is_displaced)) return;
  if (is_displaced) record_displaced_gap();
  announcer.announce_effect();
}

void stop_setup_trap() { trap.stop_trapping(); }

}  // namespace tidemark
