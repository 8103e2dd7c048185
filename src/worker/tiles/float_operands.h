// Reads the operands of a floating-point instruction that has trapped, on x86-64.
#pragma once

#include <ucontext.h>

#include <array>
#include <cstddef>
#include <optional>
#include <span>

namespace tidemark {

// The active elements of all source operands.
struct FloatOperands {
  std::span<const std::byte> get_numbers() const { return std::span(bytes).first(size); }

  size_t number_size = sizeof(double);
  size_t size = 0;
  // Three vectors of 512 bits.
  std::array<std::byte, 192> bytes{};
};

// Both read the instruction's operand in memory, which may fault. They return nothing for an
// instruction that they do not know.
//
// For the SSE or AVX instruction at which `context` has stopped.
std::optional<FloatOperands> read_vector_operands(const ucontext_t& context);
// For the last x87 instruction, which traps at the next one. There is no result if the thread has
// executed others in between. It has only an operand of 4 or 8 bytes in memory, because any such
// number enters the unit that way.
std::optional<FloatOperands> read_x87_operands(const ucontext_t& context);

}  // namespace tidemark
