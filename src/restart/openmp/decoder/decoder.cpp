#include "restart/openmp/decoder/decoder.h"

#include <capstone.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace tidemark {
namespace {

constexpr size_t kMaxInstructionSize = 15;

class Decoder {
 public:
  Decoder() {
    if (cs_open(CS_ARCH_X86, CS_MODE_64, &handle_) != CS_ERR_OK) return;
    cs_option(handle_, CS_OPT_DETAIL, CS_OPT_ON);
    instruction_ = cs_malloc(handle_);
  }
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;
  ~Decoder() {
    if (instruction_ != nullptr) cs_free(instruction_, 1);
    cs_close(&handle_);
  }

  // Returns null for an unknown instruction. The next call overwrites the result.
  const cs_insn* decode_instruction(const uint8_t* code, size_t size) {
    uint64_t address = 0;
    return instruction_ != nullptr && cs_disasm_iter(handle_, &code, &size, &address, instruction_)
               ? instruction_
               : nullptr;
  }

 private:
  csh handle_ = 0;
  cs_insn* instruction_ = nullptr;
};

// Returns the size of a VEX or EVEX prefix that begins with `first_byte`, or 0.
size_t get_vector_prefix_size(uint8_t first_byte) {
  return first_byte == 0xc5 ? 2 : first_byte == 0xc4 ? 3 : first_byte == 0x62 ? 4 : 0;
}

// Capstone lacks many instructions of AVX-512. All vector instructions encode their operands like
// MOV, so it decodes a MOV with those operands instead. Returns 0 for an invalid instruction.
size_t measure_vector_instruction(Decoder& decoder, const uint8_t* code, size_t size) {
  constexpr uint8_t kMoveOpcode = 0x8b;
  constexpr uint8_t kZeroUpperOpcode = 0x77;
  const size_t prefix_size = get_vector_prefix_size(code[0]);
  if (size <= prefix_size) return 0;
  const unsigned opcode_map = prefix_size == 2 ? 1 : code[1] & 7;
  const uint8_t opcode = code[prefix_size];
  if (opcode_map == 1 && opcode == kZeroUpperOpcode) return prefix_size + 1;
  const bool has_immediate =
      opcode_map == 3 || (opcode_map == 1 && ((opcode & 0xfc) == 0x70 || opcode == 0xc2 ||
                                              (opcode >= 0xc4 && opcode <= 0xc6)));
  std::array<uint8_t, kMaxInstructionSize> move{};
  std::memcpy(move.data(), code + prefix_size, std::min(size - prefix_size, move.size()));
  move[0] = kMoveOpcode;
  const cs_insn* instruction = decoder.decode_instruction(move.data(), move.size());
  return instruction != nullptr ? prefix_size + instruction->size + has_immediate : 0;
}

bool is_atomic_site(const cs_insn& instruction) {
  return (instruction.id == X86_INS_CMPXCHG || instruction.id == X86_INS_CMPXCHG16B ||
          instruction.id == X86_INS_XADD) &&
         instruction.detail->x86.prefix[0] == X86_PREFIX_LOCK;
}

AtomicSite describe_site(const cs_insn& instruction, const uint8_t* address) {
  // None of them has an immediate, so a displacement ends it.
  const bool is_relative = instruction.detail->x86.operands[0].mem.base == X86_REG_RIP;
  return {address, instruction.size, is_relative ? instruction.size - 4U : 0,
          instruction.id != X86_INS_XADD};
}

}  // namespace

bool tidemark_decode_function(const uint8_t* code, size_t size, AtomicSiteCallback callback,
                              void* context) {
  Decoder decoder;
  while (size != 0) {
    size_t instruction_size = 0;
    if (get_vector_prefix_size(*code) != 0) {
      instruction_size = measure_vector_instruction(decoder, code, size);
    } else if (const cs_insn* instruction = decoder.decode_instruction(code, size)) {
      instruction_size = instruction->size;
      if (is_atomic_site(*instruction)) callback(context, describe_site(*instruction, code));
    }
    // Zeros pad the end of a section.
    if (instruction_size == 0 || instruction_size > size) return size == 1 && *code == 0;
    code += instruction_size;
    size -= instruction_size;
  }
  return true;
}

}  // namespace tidemark
