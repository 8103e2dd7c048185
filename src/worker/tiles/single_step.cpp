#include "worker/tiles/single_step.h"

#include <atomic>
#include <string_view>

#include "restart/log/library_scope.h"
#include "restart/system/proc_files.h"
#include "worker/process/signal_blocker.h"
#include "worker/process/signal_dispatcher.h"
#include "worker/tiles/instruction.h"

namespace tidemark {
namespace {

bool is_masked(const Encoding& encoding) {
  const uint8_t opcode = encoding.opcode;
  // VMASKMOVPS, VMASKMOVPD and VPMASKMOV, and then MASKMOVDQU.
  return encoding.mask_register != 0 ||
         (encoding.opcode_map == 2 && ((opcode & 0xfc) == 0x2c || (opcode & 0xfd) == 0x8c)) ||
         (encoding.opcode_map == 1 && opcode == 0xf7);
}

bool loads_whole_vector(const Encoding& encoding) {
  // MOVUPS, MOVAPS, SQRTPS, the logical and arithmetic operations, and CMPPS, or their PD forms.
  constexpr std::string_view kPackedOpcodes =
      "\x10\x28\x51\x54\x55\x56\x57\x58\x59\x5c\x5d\x5e\x5f\xc2";
  constexpr uint8_t kIntegerMoveOpcode = 0x6f;
  if (encoding.opcode_map != 1 || encoding.is_broadcast) return false;
  if (encoding.opcode == kIntegerMoveOpcode) return encoding.prefix != OperandPrefix::none;
  return encoding.prefix <= OperandPrefix::x66 &&
         kPackedOpcodes.find(static_cast<char>(encoding.opcode)) != std::string_view::npos;
}

}  // namespace

size_t measure_access(const uint8_t* code) {
  const Encoding encoding = decode_opcode(code);
  if (is_masked(encoding)) return 0;
  return loads_whole_vector(encoding) ? encoding.vector_size : 1;
}

#ifdef __x86_64__
namespace {

constexpr greg_t kTrapFlag = 1 << 8;

std::atomic<StepHandler> step_handler = nullptr;

bool handle_signal(const siginfo_t& info, void* context) {
  if (info.si_code != TRAP_TRACE) return false;
  auto& thread_context = *static_cast<ucontext_t*>(context);
  thread_context.uc_mcontext.gregs[REG_EFL] &= ~kTrapFlag;
  step_handler.load()(thread_context);
  return true;
}

}  // namespace

size_t measure_faulting_access(const ucontext_t& context) {
  return measure_access(reinterpret_cast<const uint8_t*>(context.uc_mcontext.gregs[REG_RIP]));
}

void install_step_handler(StepHandler handler) {
  const LibraryScope scope;
  const SignalBlocker signal_blocker;
  if (read_status_field("TracerPid:", 10) != 0) return;
  install_signal_handler(SIGTRAP, handle_signal);
  step_handler = handler;
}

// The kernel ends a process in which a thread traps while it blocks SIGTRAP.
bool can_request_step(const ucontext_t& context) {
  return step_handler != nullptr && ::sigismember(&context.uc_sigmask, SIGTRAP) == 0;
}

void request_step(ucontext_t& context) { context.uc_mcontext.gregs[REG_EFL] |= kTrapFlag; }
#else
size_t measure_faulting_access(const ucontext_t&) { return 0; }
void install_step_handler(StepHandler) {}
bool can_request_step(const ucontext_t&) { return false; }
void request_step(ucontext_t&) {}
#endif

}  // namespace tidemark
