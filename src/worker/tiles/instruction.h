// Decodes as much of an x86-64 instruction as the checks of tiled arrays need.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tidemark {

// The mandatory prefix, as VEX encodes it.
enum class OperandPrefix : uint8_t { none, x66, xf3, xf2 };
enum class EncodingScheme : uint8_t { legacy, vex, evex };

struct Encoding {
  // 1 is that of the opcodes after 0x0f, 2 that after 0x0f 0x38, and 3 that after 0x0f 0x3a.
  unsigned opcode_map = 0;
  uint8_t opcode = 0;
  OperandPrefix prefix = OperandPrefix::none;
  EncodingScheme scheme = EncodingScheme::legacy;
  size_t vector_size = 16;
  // 0 if all elements are active.
  unsigned mask_register = 0;
  bool is_broadcast = false;
  // The bit W.
  bool is_wide = false;
  // The bits R', R, X and B, at the positions that they have in a register's number.
  unsigned register_extension = 0;
  unsigned index_extension = 0;
  unsigned base_extension = 0;
  // The bits V' and vvvv.
  unsigned source_register = 0;
  bool is_thread_local = false;
  // It has the segment GS, 32-bit addresses or the extended registers of APX.
  bool has_unusual_address = false;
  // The byte after the opcode.
  const uint8_t* modrm = nullptr;
};

// It reads no byte after the opcode.
Encoding decode_opcode(const uint8_t* code);

}  // namespace tidemark
