#include "worker/process/fault_handler.h"

#include <pthread.h>
#include <ucontext.h>

#include <array>
#include <csignal>

#include "interpose/scratch_buffer.h"
#include "restart/dispatch/call_log.h"
#include "worker/process/signal_dispatcher.h"

namespace tidemark {
namespace {

// The callback needs about 24 KiB.
constexpr size_t kCallbackStackSize = size_t{128} << 10;

FaultCallback fault_callback = nullptr;

enum class Access { unknown, write, execute };

Access get_access([[maybe_unused]] const ucontext_t& context) {
#if defined(__x86_64__)
  constexpr greg_t kWriteBit = 1 << 1;
  constexpr greg_t kInstructionFetchBit = 1 << 4;
  const greg_t error_code = context.uc_mcontext.gregs[REG_ERR];
  if ((error_code & kInstructionFetchBit) != 0) return Access::execute;
  if ((error_code & kWriteBit) != 0) return Access::write;
#elif defined(__aarch64__)
  // The syndrome of a write has the class "data abort" and the bit WnR, but not the bit CM.
  constexpr uint64_t kSyndromeMask = 0x3fULL << 26 | 1 << 8 | 1 << 6;
  constexpr uint64_t kWriteSyndrome = 0x24ULL << 26 | 1 << 6;
  for (const unsigned char* address = context.uc_mcontext.__reserved;;) {
    const auto* record = reinterpret_cast<const esr_context*>(address);
    if (record->head.size == 0) break;
    if (record->head.magic == ESR_MAGIC && (record->esr & kSyndromeMask) == kWriteSyndrome) {
      return Access::write;
    }
    address += record->head.size;
  }
#endif
  return Access::unknown;
}

struct Fault {
  const void* address;
  bool is_known_write;
  bool is_bus_error;
  ucontext_t& context;
  bool is_handled = false;
};

void run_callback(Fault& fault) {
  // The callback's system calls must not be cancellation points: the application made none.
  int cancel_state = 0;
  ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
  fault.is_handled =
      fault_callback(fault.address, fault.is_known_write, fault.is_bus_error, fault.context);
  ::pthread_setcancelstate(cancel_state, nullptr);
}

// Lies above the stack that it describes, because it would not fit on the alternate stack.
struct StackSwitch {
  std::array<std::byte, kCallbackStackSize> stack;
  ucontext_t caller;
  ucontext_t callee;
  Fault* fault;
  volatile bool has_started;
};

// makecontext() passes only ints.
void enter_callback(unsigned high_bits, unsigned low_bits) {
  run_callback(*reinterpret_cast<StackSwitch*>(uintptr_t{high_bits} << 32 | low_bits)->fault);
}

// All signals are blocked, so no other handler overwrites the alternate stack meanwhile.
// Sanitizers warn about swapcontext().
void run_callback_on_stack(StackSwitch& state) {
  ::getcontext(&state.callee);
  state.callee.uc_stack = {.ss_sp = state.stack.data(), .ss_size = state.stack.size()};
  state.callee.uc_link = &state.caller;
  const auto address = reinterpret_cast<uintptr_t>(&state);
  ::makecontext(&state.callee, reinterpret_cast<void (*)()>(enter_callback), 2,
                static_cast<unsigned>(address >> 32), static_cast<unsigned>(address));
  state.has_started = false;
  ::getcontext(&state.caller);
  if (state.has_started) return;
  state.has_started = true;
  ::setcontext(&state.callee);
}

bool is_on_small_stack(const stack_t& alternate_stack) {
  const uintptr_t free_size = reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) -
                              reinterpret_cast<uintptr_t>(alternate_stack.ss_sp);
  return free_size < alternate_stack.ss_size && free_size < kCallbackStackSize;
}

bool handle_fault(Fault fault, const stack_t& alternate_stack) {
  if (is_on_small_stack(alternate_stack)) {
    const ScratchBuffer buffer(sizeof(StackSwitch));
    if (buffer.get_data() == nullptr) return false;
    auto* state = new (buffer.get_data()) StackSwitch;
    state->fault = &fault;
    run_callback_on_stack(*state);
  } else {
    run_callback(fault);
  }
  return fault.is_handled;
}

bool handle_signal(const siginfo_t& info, void* untyped_context) {
  if (handle_atomic_trap(info, untyped_context) || handle_timestamp_fault(info, untyped_context))
    return true;
  const LibraryScope scope;
  auto* context = static_cast<ucontext_t*>(untyped_context);
  const Access access = get_access(*context);
  const bool is_bus_error = info.si_signo == SIGBUS;
  const bool is_page_fault = is_bus_error ? info.si_code == BUS_ADRERR : info.si_code > 0;
  if (!is_page_fault || access == Access::execute) return false;
  ++faulting_thread_count;
  const bool is_handled = handle_fault(
      {info.si_addr, access == Access::write, is_bus_error, *context}, context->uc_stack);
  --faulting_thread_count;
  return is_handled;
}

}  // namespace

void install_fault_handler(FaultCallback callback) {
  fault_callback = callback;
  for (const int signal : {SIGSEGV, SIGBUS}) install_signal_handler(signal, handle_signal);
}

}  // namespace tidemark
