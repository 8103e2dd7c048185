#include "worker/tiles/single_step.h"

#include <atomic>
#include <string_view>

#include "restart/log/library_scope.h"
#include "restart/system/proc_files.h"
#include "worker/process/signal_blocker.h"
#include "worker/process/signal_dispatcher.h"

namespace tidemark {
namespace {

// The mandatory prefix, as VEX encodes it.
enum class OperandPrefix : uint8_t { none, x66, xf3, xf2 };

struct Encoding {
  // 1 is that of the opcodes after 0x0f, and 2 that after 0x0f 0x38.
  unsigned opcode_map = 0;
  uint8_t opcode = 0;
  OperandPrefix prefix = OperandPrefix::none;
  size_t vector_size = 16;
  bool has_mask_register = false;
  bool is_broadcast = false;
};

// It reads no byte after the opcode.
Encoding decode_opcode(const uint8_t* code) {
  constexpr std::string_view kLegacyPrefixes = "\x26\x2e\x36\x3e\x64\x65\x66\x67\xf0\xf2\xf3";
  OperandPrefix prefix = OperandPrefix::none;
  for (; kLegacyPrefixes.find(static_cast<char>(*code)) != std::string_view::npos; ++code) {
    if (*code == 0x66 && prefix == OperandPrefix::none) prefix = OperandPrefix::x66;
    if (*code == 0xf3) prefix = OperandPrefix::xf3;
    if (*code == 0xf2) prefix = OperandPrefix::xf2;
  }
  const auto decode_vex = [](unsigned opcode_map, const uint8_t* last_byte) {
    return Encoding{opcode_map, last_byte[1], static_cast<OperandPrefix>(*last_byte & 3),
                    size_t{16} << (*last_byte >> 2 & 1)};
  };
  if (*code == 0xc5) return decode_vex(1, code + 1);
  if (*code == 0xc4) return decode_vex(code[1] & 0x1f, code + 2);
  if (*code == 0x62) {
    return {code[1] & 7U,
            code[4],
            static_cast<OperandPrefix>(code[2] & 3),
            size_t{16} << (code[3] >> 5 & 3),
            (code[3] & 7) != 0,
            (code[3] & 0x10) != 0};
  }
  const bool has_rex_prefix = (*code & 0xf0) == 0x40;
  code += has_rex_prefix ? 1 : 0;
  return *code == 0x0f ? Encoding{1, code[1], prefix} : Encoding{};
}

bool is_masked(const Encoding& encoding) {
  const uint8_t opcode = encoding.opcode;
  // VMASKMOVPS, VMASKMOVPD and VPMASKMOV, and then MASKMOVDQU.
  return encoding.has_mask_register ||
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

std::atomic<void (*)()> step_handler = nullptr;

bool handle_signal(const siginfo_t& info, void* context) {
  if (info.si_code != TRAP_TRACE) return false;
  static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_EFL] &= ~kTrapFlag;
  const LibraryScope scope;
  step_handler.load()();
  return true;
}

}  // namespace

size_t measure_faulting_access(const ucontext_t& context) {
  return measure_access(reinterpret_cast<const uint8_t*>(context.uc_mcontext.gregs[REG_RIP]));
}

void install_step_handler(void (*handler)()) {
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
void install_step_handler(void (*)()) {}
bool can_request_step(const ucontext_t&) { return false; }
void request_step(ucontext_t&) {}
#endif

}  // namespace tidemark
