#include "worker/tiles/invalid_operations.h"

#include <cfenv>

#ifdef __x86_64__
#include <fmt/format.h>
#include <ucontext.h>
#include <xmmintrin.h>

#include <atomic>
#include <utility>

#include "common/valgrind.h"
#include "interpose/loaded_object.h"
#include "interpose/redirection.h"
#include "restart/log/library_scope.h"
#include "restart/system/library_thread.h"
#include "restart/system/proc_files.h"
#include "worker/process/signal_blocker.h"
#include "worker/process/signal_dispatcher.h"
#include "worker/tiles/float_operands.h"
#include "worker/tiles/instruction.h"
#include "worker/tiles/poison.h"
#include "worker/tiles/single_step.h"

namespace tidemark {
namespace {

// Distinguishes the requests to unmask the exception from the program's signals.
constexpr int kSignalValue = 0x74696c65;

std::atomic<void (*)(const InvalidOperation&)> invalid_operation_handler = nullptr;

// The x87 unit computes with `long double`. Its mask and its flag are this bit of their words.
constexpr uint16_t kX87Invalid = FE_INVALID;
// These bits of its status word make the next x87 instruction trap.
constexpr uint16_t kX87PendingException = 0x8080;

// What has last set a thread's FE_INVALID, as far as traps show. A new thread inherits the flag.
enum class FlagOrigin : uint8_t { inherited, unknown, examined };
[[gnu::tls_model("initial-exec")]] constinit thread_local FlagOrigin flag_origin =
    FlagOrigin::inherited;
std::atomic<bool> has_examined_operation = false;
// The library has masked the exception until the thread's next single step.
[[gnu::tls_model("initial-exec")]] constinit thread_local bool is_stepping_operation = false;

// The thread raises an exception that it has examined, or that has no operation.
[[gnu::tls_model("initial-exec")]] constinit thread_local bool is_restoring_flag = false;

// Whether a trap has shown the operation behind the calling thread's FE_INVALID, if that is set.
bool is_flag_examined() {
  return (_mm_getcsr() & _MM_MASK_INVALID) == 0 &&
         (flag_origin == FlagOrigin::examined ||
          (flag_origin == FlagOrigin::inherited && has_examined_operation));
}

// It ends each procedure that uses an IEEE module: it restores the caller's flags, and then raises
// those of the procedure.
void (*exit_ieee_procedure)(void* state) = nullptr;

void wrap_procedure_exit(void* state) {
  is_restoring_flag = is_flag_examined();
  exit_ieee_procedure(state);
  is_restoring_flag = false;
}

// The program has asked for the trap too. That changes no mask, so only its calls show it.
std::atomic<bool> has_program_trap = false;

int wrap_feenableexcept(int exceptions) {
  if ((exceptions & FE_INVALID) != 0) has_program_trap = true;
  return ::feenableexcept(exceptions);
}

// The program has seen a flag that no examined operation explains, and may raise it again.
[[gnu::tls_model("initial-exec")]] constinit thread_local bool has_read_unexamined_flag = false;

int wrap_fetestexcept(int exceptions) {
  const int flags = ::fetestexcept(exceptions);
  if ((flags & FE_INVALID) != 0 && !is_flag_examined()) has_read_unexamined_flag = true;
  return flags;
}

// NumPy calls it for a domain error, after a comparison that traps for an undeclared cell.
int wrap_feraiseexcept(int exceptions) {
  is_restoring_flag = !has_read_unexamined_flag;
  const int result = ::feraiseexcept(exceptions);
  is_restoring_flag = false;
  return result;
}

void (*set_halting_mode)(const int32_t* flag, const int32_t* is_halting) = nullptr;

void wrap_halting_mode(const int32_t* flag, const int32_t* is_halting) {
  constexpr int32_t kInvalidFlag = 1;
  if (*flag == kInvalidFlag && *is_halting != 0) has_program_trap = true;
  set_halting_mode(flag, is_halting);
}

// The kernel ends a process in which a thread traps while it blocks SIGFPE.
const sigset_t* remove_trap_signal(int method, const sigset_t* signals, sigset_t& copy) {
  if (signals == nullptr || method == SIG_UNBLOCK) return signals;
  copy = *signals;
  ::sigdelset(&copy, SIGFPE);
  return &copy;
}

int wrap_pthread_sigmask(int method, const sigset_t* signals, sigset_t* old_signals) {
  sigset_t copy;
  return ::pthread_sigmask(method, remove_trap_signal(method, signals, copy), old_signals);
}

int wrap_sigprocmask(int method, const sigset_t* signals, sigset_t* old_signals) {
  sigset_t copy;
  return ::sigprocmask(method, remove_trap_signal(method, signals, copy), old_signals);
}

// For a function of a library that this one does not link to.
template <class Function>
void redirect_optional_function(const char* name, Function*& original, Function* wrapper) {
  for (const LoadedObject& object : list_objects()) {
    const std::vector<Elf64_Sym*> definitions = object.find_definitions(name);
    if (definitions.empty()) continue;
    original = reinterpret_cast<Function*>(object.get_base() + definitions[0]->st_value);
    return redirect_functions({{name, wrapper}});
  }
}

void redirect_trap_functions() {
  redirect_functions({{"feenableexcept", wrap_feenableexcept},
                      {"fetestexcept", wrap_fetestexcept},
                      {"feraiseexcept", wrap_feraiseexcept},
                      {"pthread_sigmask", wrap_pthread_sigmask},
                      {"sigprocmask", wrap_sigprocmask}});
  redirect_optional_function("__ieee_exceptions_MOD_ieee_set_halting_mode", set_halting_mode,
                             wrap_halting_mode);
  redirect_optional_function("_gfortran_ieee_procedure_exit", exit_ieee_procedure,
                             wrap_procedure_exit);
}

// The C library divides a cleared register by itself to pass on an exception whose operands are
// gone, as in feupdateenv() and ilogb().
bool is_deliberate_exception(const ucontext_t& context) {
  const auto* code = reinterpret_cast<const uint8_t*>(context.uc_mcontext.gregs[REG_RIP]);
  const Encoding encoding = decode_opcode(code);
  constexpr uint8_t kDivisionOpcode = 0x5e;
  if (encoding.opcode != kDivisionOpcode || encoding.prefix != OperandPrefix::xf3) return false;
  const uint8_t modrm = *encoding.modrm;
  // The previous instruction is PXOR or XORPS.
  return modrm >> 6 == 3 && (modrm >> 3 & 7) == (modrm & 7) && code[-1] == modrm &&
         (code[-2] == 0xef || code[-2] == 0x57);
}

void unmask_exception(_libc_fpstate& state) {
  state.mxcsr &= ~_MM_MASK_INVALID;
  // With an earlier flag, the next x87 instruction would trap. fetestexcept() reads both units.
  if ((state.cwd & state.swd & kX87Invalid) != 0) {
    state.swd &= ~kX87Invalid;
    state.mxcsr |= _MM_EXCEPT_INVALID;
  }
  state.cwd &= ~kX87Invalid;
}

// If the operation is unrelated to poison, it arranges a single step, after which the exception is
// unmasked again.
InvalidOperation examine_operation(ucontext_t& context, bool is_x87) {
  using enum InvalidOperation::Kind;
  // Another thread may have made an operand's page inaccessible.
  const unsigned long signals = to_signal_bit(SIGSEGV) | to_signal_bit(SIGBUS);
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &signals, nullptr, sizeof signals);
  const std::optional<FloatOperands> operands =
      is_x87 ? read_x87_operands(context) : read_vector_operands(context);
  if (!operands) return {is_x87 ? incomplete : unchecked};
  if (is_x87)
    context.uc_mcontext.gregs[REG_RIP] = static_cast<greg_t>(context.uc_mcontext.fpregs->rip);
  const std::span<const std::byte> numbers = operands->get_numbers();
  if (const std::optional<size_t> offset = find_poison(numbers, operands->number_size))
    return {poisoned, find_poison_location(numbers.subspan(*offset, operands->number_size))};
  ::sigdelset(&context.uc_sigmask, SIGTRAP);
  if (!can_request_step(context)) return {unchecked};
  request_step(context);
  is_stepping_operation = true;
  if (!is_x87 && !is_restoring_flag && is_deliberate_exception(context)) return {unchecked};
  flag_origin = FlagOrigin::examined;
  has_examined_operation = true;
  return {unrelated};
}

bool handle_signal(const siginfo_t& info, void* context) {
  auto& thread_context = *static_cast<ucontext_t*>(context);
  _libc_fpstate& state = *thread_context.uc_mcontext.fpregs;
  if (info.si_code == SI_QUEUE && info.si_value.sival_int == kSignalValue) {
    unmask_exception(state);
    state.mxcsr &= ~_MM_EXCEPT_INVALID;
    return true;
  }
  const bool is_masked = (state.mxcsr & _MM_MASK_INVALID) != 0 && (state.cwd & kX87Invalid) != 0;
  if (info.si_code != FPE_FLTINV || is_masked || has_program_trap) return false;
  const bool is_x87 = (state.swd & kX87PendingException) != 0;
  state.mxcsr |= _MM_MASK_INVALID;
  state.cwd |= kX87Invalid;
  state.swd &= ~kX87PendingException;
  if (!is_library_thread())
    invalid_operation_handler.load()(examine_operation(thread_context, is_x87));
  return true;
}

// The library's threads block SIGURG, and must not be interrupted.
bool accepts_request(int thread_id) {
  unsigned long blocked_signals = 0;
  for_each_line(fmt::format("/proc/self/task/{}/status", thread_id).c_str(),
                [&](std::string_view line) {
                  if (take_word(line) == "SigBlk:")
                    blocked_signals = parse_integer(take_word(line), 16);
                });
  return (blocked_signals & (to_signal_bit(SIGURG) | to_signal_bit(SIGFPE))) == 0;
}

}  // namespace

void trap_invalid_operations(void (*handler)(const InvalidOperation&)) {
  // Valgrind raises no such exception, and leaves the registers in a signal's frame uninitialized.
  if (is_under_valgrind() || (_mm_getcsr() & _MM_MASK_INVALID) == 0) return;
  const LibraryScope scope;
  const unsigned long trap_signal = to_signal_bit(SIGFPE);
  call_kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &trap_signal, nullptr, sizeof trap_signal);
  const SignalBlocker signal_blocker;
  install_signal_handler(SIGFPE, handle_signal);
  redirect_trap_functions();
  invalid_operation_handler = handler;
  siginfo_t request{};
  request.si_signo = SIGFPE;
  request.si_code = SI_QUEUE;
  request.si_value.sival_int = kSignalValue;
  for_each_numeric_entry("/proc/self/task", [&](int thread_id) {
    if (accepts_request(thread_id))
      call_kernel(SYS_rt_tgsigqueueinfo, get_real_process_id(), thread_id, SIGFPE, &request);
  });
  // New threads inherit this.
  ::feenableexcept(FE_INVALID);
}

void extend_invalid_operation_trap(ucontext_t& context) {
  if (invalid_operation_handler == nullptr) return;
  _libc_fpstate& state = *context.uc_mcontext.fpregs;
  const bool has_untrapped_operation =
      ((state.mxcsr & _MM_MASK_INVALID) != 0 && (state.mxcsr & _MM_EXCEPT_INVALID) != 0) ||
      (state.cwd & state.swd & kX87Invalid) != 0;
  if (!std::exchange(is_stepping_operation, false) && has_untrapped_operation)
    invalid_operation_handler.load()({InvalidOperation::Kind::unchecked});
  unmask_exception(state);
  ::sigdelset(&context.uc_sigmask, SIGFPE);
}

bool has_untrapped_invalid_operation() {
  if (std::fetestexcept(FE_INVALID) == 0) {
    flag_origin = FlagOrigin::unknown;
    return false;
  }
  return !is_flag_examined();
}

}  // namespace tidemark
#else
bool tidemark::has_untrapped_invalid_operation() { return std::fetestexcept(FE_INVALID) != 0; }
void tidemark::trap_invalid_operations(void (*)(const InvalidOperation&)) {}
void tidemark::extend_invalid_operation_trap(ucontext_t&) {}
#endif
