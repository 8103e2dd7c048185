#include "worker/tiles/float_operands.h"

#ifdef __x86_64__
#include <cpuid.h>

#include <cstring>

#include "worker/tiles/instruction.h"

namespace tidemark {
namespace {

using Vector = std::array<std::byte, 64>;

template <class Value>
Value load_value(const void* address) {
  Value value{};
  std::memcpy(&value, address, sizeof value);
  return value;
}

// The sources of an instruction. The operand that ModRM.rm names is always one.
struct OperandLayout {
  size_t number_size = 0;
  size_t operand_size = 0;
  // With 2, the first is vvvv, or ModRM.reg in a legacy encoding. With 3, both are sources.
  unsigned source_count = 1;
  size_t immediate_size = 0;
};

std::optional<OperandLayout> describe_first_map(const Encoding& encoding) {
  using enum OperandPrefix;
  const OperandPrefix prefix = encoding.prefix;
  const size_t vector_size = encoding.vector_size;
  const size_t number_size = prefix == x66 || prefix == xf2 ? 8 : 4;
  const size_t size = prefix <= x66 ? vector_size : number_size;
  const size_t evex_number_size = encoding.is_wide ? 8 : 4;
  switch (encoding.opcode) {
    case 0x2c:  // Conversions of a scalar to an integer.
    case 0x2d:
      return prefix <= x66 ? std::nullopt : std::optional(OperandLayout{number_size, size});
    case 0x2e:  // UCOMISS and COMISS, which read ModRM.reg in every encoding.
    case 0x2f:
      return OperandLayout{number_size, number_size, 2};
    case 0x51:  // SQRTPS
      return OperandLayout{number_size, size};
    case 0x58:  // ADDPS, MULPS, SUBPS, MINPS, DIVPS and MAXPS.
    case 0x59:
    case 0x5c:
    case 0x5d:
    case 0x5e:
    case 0x5f:
      return OperandLayout{number_size, size, 2};
    case 0x5a:  // Conversions between the two formats.
      return OperandLayout{number_size, prefix == none ? vector_size / 2 : size};
    case 0x5b:  // CVTPS2DQ
      return OperandLayout{4, vector_size};
    case 0x78:  // Conversions to unsigned and to 64-bit integers.
    case 0x79:
    case 0x7a:
    case 0x7b:
      if (prefix > x66) return OperandLayout{number_size, size};
      return OperandLayout{evex_number_size,
                           prefix == x66 && !encoding.is_wide ? vector_size / 2 : vector_size};
    case 0x7c:  // HADDPS, HSUBPS and ADDSUBPS.
    case 0x7d:
    case 0xd0:
      return OperandLayout{prefix == x66 ? size_t{8} : 4, vector_size, 2};
    case 0xc2:  // CMPPS
      return OperandLayout{number_size, size, 2, 1};
    case 0xe6:  // CVTPD2DQ
      return OperandLayout{8, vector_size};
    default:
      return std::nullopt;
  }
}

// Only for instructions that can raise the invalid exception.
std::optional<OperandLayout> describe_operands(const Encoding& encoding) {
  if (encoding.opcode_map == 1) return describe_first_map(encoding);
  const unsigned opcode = encoding.opcode;
  const auto create_layout = [&](bool is_double, bool is_scalar, unsigned source_count) {
    const size_t number_size = is_double ? 8 : 4;
    return OperandLayout{number_size, is_scalar ? number_size : encoding.vector_size, source_count,
                         encoding.opcode_map == 3 ? size_t{1} : 0};
  };
  // The fused multiply-adds.
  if (encoding.opcode_map == 2 && opcode >= 0x96 && opcode <= 0xbf && opcode % 16 >= 6)
    return create_layout(encoding.is_wide, opcode % 16 >= 9 && opcode % 2 == 1, 3);
  // VSCALEFPS, and then VGETEXPPS.
  if (encoding.opcode_map == 2 && (opcode / 2 == 0x2c / 2 || opcode / 2 == 0x42 / 2))
    return create_layout(encoding.is_wide, opcode % 2 == 1, opcode < 0x42 ? 2 : 1);
  // ROUNDPS, ROUNDPD, ROUNDSS and ROUNDSD.
  if (encoding.opcode_map == 3 && opcode >= 0x08 && opcode <= 0x0b)
    return create_layout(opcode % 2 == 1, opcode >= 0x0a, 1);
  return std::nullopt;
}

bool has_memory_operand(const Encoding& encoding) { return *encoding.modrm >> 6 != 3; }

uintptr_t read_general_register(const ucontext_t& context, unsigned number) {
  constexpr std::array kIndices{REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP,
                                REG_RSI, REG_RDI, REG_R8,  REG_R9,  REG_R10, REG_R11,
                                REG_R12, REG_R13, REG_R14, REG_R15};
  return context.uc_mcontext.gregs[kIndices[number]];
}

struct MemoryOperand {
  const std::byte* address;
  const uint8_t* instruction_end;
};

// EVEX multiplies a displacement of one byte by `displacement_unit`.
MemoryOperand decode_address(const ucontext_t& context, const Encoding& encoding,
                             size_t displacement_unit, size_t immediate_size) {
  const uint8_t* code = encoding.modrm;
  const unsigned mode = *code >> 6;
  unsigned base = *code++ & 7;
  const bool is_relative = mode == 0 && base == 5;
  uintptr_t address = 0;
  if (base == 4) {
    const unsigned index = (*code >> 3 & 7) | encoding.index_extension;
    if (index != 4) address = read_general_register(context, index) << (*code >> 6);
    base = *code++ & 7;
  }
  const bool has_base = mode != 0 || base != 5;
  if (has_base) address += read_general_register(context, base | encoding.base_extension);
  if (mode == 1) {
    address += load_value<int8_t>(code++) * displacement_unit;
  } else if (mode == 2 || !has_base) {
    address += load_value<int32_t>(code);
    code += sizeof(int32_t);
  }
  code += immediate_size;
  if (is_relative) address += reinterpret_cast<uintptr_t>(code);
  if (encoding.is_thread_local) {
    uintptr_t thread_pointer = 0;
    asm("mov %%fs:0, %0" : "=r"(thread_pointer));
    address += thread_pointer;
  }
  return {reinterpret_cast<const std::byte*>(address), code};
}

enum StateComponent : unsigned {
  kSse = 1,
  kAvx = 2,
  kMasks = 5,
  kUpperHalves = 6,
  kHighVectors = 7
};

// Copies the element `index` of a component of the XSAVE area. `target` is unchanged if the
// component has its initial value, which is zero.
void copy_state(const ucontext_t& context, StateComponent component, size_t index,
                std::span<std::byte> target) {
  constexpr size_t kHeaderOffset = 512;
  constexpr unsigned kStateLeaf = 0xd;
  const auto* area = reinterpret_cast<const std::byte*>(context.uc_mcontext.fpregs);
  if ((load_value<uint64_t>(area + kHeaderOffset) >> component & 1) == 0) return;
  unsigned offset = kHeaderOffset + 64;
  // The later offsets depend on the processor, which a restore may change.
  [[maybe_unused]] std::array<unsigned, 3> others{};
  if (component != kAvx)
    __cpuid_count(kStateLeaf, component, others[0], offset, others[1], others[2]);
  std::memcpy(target.data(), area + offset + index * target.size(), target.size());
}

Vector read_vector_register(const ucontext_t& context, unsigned number, size_t size) {
  Vector vector{};
  if (number >= 16) {
    copy_state(context, kHighVectors, number - 16, vector);
    return vector;
  }
  std::memcpy(vector.data(), &context.uc_mcontext.fpregs->_xmm[number], 16);
  if (size > 16) copy_state(context, kAvx, number, std::span(vector).subspan(16, 16));
  if (size > 32) copy_state(context, kUpperHalves, number, std::span(vector).subspan(32));
  return vector;
}

uint64_t read_mask(const ucontext_t& context, const Encoding& encoding) {
  if (encoding.mask_register == 0) return ~uint64_t{0};
  uint64_t mask = 0;
  copy_state(context, kMasks, encoding.mask_register, std::as_writable_bytes(std::span(&mask, 1)));
  return mask;
}

}  // namespace

std::optional<FloatOperands> read_vector_operands(const ucontext_t& context) {
  const Encoding encoding =
      decode_opcode(reinterpret_cast<const uint8_t*>(context.uc_mcontext.gregs[REG_RIP]));
  const std::optional<OperandLayout> layout = describe_operands(encoding);
  if (!layout || encoding.has_unusual_address || layout->operand_size > sizeof(Vector))
    return std::nullopt;

  FloatOperands operands{layout->number_size};
  const uint64_t mask = read_mask(context, encoding);
  // An inactive element in memory may be inaccessible.
  const auto append_operand = [&](const std::byte* numbers, size_t stride) {
    for (size_t index = 0; index < layout->operand_size / layout->number_size; ++index) {
      if ((mask >> index & 1) == 0) continue;
      std::memcpy(&operands.bytes[operands.size], numbers + index * stride, layout->number_size);
      operands.size += layout->number_size;
    }
  };
  const auto append_register = [&](unsigned number) {
    append_operand(read_vector_register(context, number, layout->operand_size).data(),
                   layout->number_size);
  };

  const bool is_evex = encoding.scheme == EncodingScheme::evex;
  if (has_memory_operand(encoding)) {
    const size_t size = encoding.is_broadcast ? layout->number_size : layout->operand_size;
    append_operand(
        decode_address(context, encoding, is_evex ? size : 1, layout->immediate_size).address,
        encoding.is_broadcast ? 0 : layout->number_size);
  } else {
    append_register((*encoding.modrm & 7) | encoding.base_extension |
                    (is_evex ? encoding.index_extension << 1 : 0));
  }
  const bool is_comparison = encoding.opcode_map == 1 && (encoding.opcode & 0xfe) == 0x2e;
  const bool has_source_register = encoding.scheme != EncodingScheme::legacy && !is_comparison;
  if (layout->source_count >= 2 && has_source_register) append_register(encoding.source_register);
  if (layout->source_count == (has_source_register ? 3 : 2))
    append_register((*encoding.modrm >> 3 & 7) | encoding.register_extension);
  return operands;
}

std::optional<FloatOperands> read_x87_operands(const ucontext_t& context) {
  const auto* code = reinterpret_cast<const uint8_t*>(context.uc_mcontext.fpregs->rip);
  const auto* next_code = reinterpret_cast<const uint8_t*>(context.uc_mcontext.gregs[REG_RIP]);
  constexpr uintptr_t kMaxInstructionSize = 15;
  if (reinterpret_cast<uintptr_t>(next_code) - reinterpret_cast<uintptr_t>(code) >
      kMaxInstructionSize)
    return std::nullopt;
  const Encoding encoding = decode_opcode(code);
  if (encoding.opcode_map != 0 || (encoding.opcode & 0xf8) != 0xd8 || encoding.has_unusual_address)
    return std::nullopt;
  FloatOperands operands{encoding.opcode < 0xdc ? sizeof(float) : sizeof(double)};
  const MemoryOperand memory = has_memory_operand(encoding)
                                   ? decode_address(context, encoding, 1, 0)
                                   : MemoryOperand{nullptr, encoding.modrm + 1};
  if (memory.instruction_end != next_code) return std::nullopt;
  // The arithmetic operations, and FLD.
  const bool reads_number =
      (encoding.opcode & 3) == 0 || ((encoding.opcode & 3) == 1 && (*encoding.modrm >> 3 & 7) == 0);
  if (memory.address != nullptr && reads_number) {
    operands.size = operands.number_size;
    std::memcpy(operands.bytes.data(), memory.address, operands.size);
  }
  return operands;
}

}  // namespace tidemark
#endif
