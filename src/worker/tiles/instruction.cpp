#include "worker/tiles/instruction.h"

#include <string_view>

namespace tidemark {
namespace {

// `bits` has R, X and B in its lowest bits, as a REX prefix does.
void decode_extensions(unsigned bits, Encoding& encoding) {
  encoding.register_extension = (bits & 4) << 1;
  encoding.index_extension = (bits & 2) << 2;
  encoding.base_extension = (bits & 1) << 3;
}

// Returns the address of the opcode.
const uint8_t* decode_vector_prefix(const uint8_t* code, Encoding& encoding) {
  const bool is_short = *code == 0xc5;
  const unsigned first_byte = code[1];
  const unsigned second_byte = code[is_short ? 1 : 2];
  decode_extensions(~first_byte >> 5 & (is_short ? 4 : 7), encoding);
  encoding.prefix = static_cast<OperandPrefix>(second_byte & 3);
  encoding.source_register = ~second_byte >> 3 & 15;
  encoding.is_wide = !is_short && (second_byte & 0x80) != 0;
  if (*code != 0x62) {
    encoding.scheme = EncodingScheme::vex;
    encoding.opcode_map = is_short ? 1 : first_byte & 0x1f;
    encoding.vector_size <<= second_byte >> 2 & 1;
    return code + (is_short ? 2 : 3);
  }
  const unsigned third_byte = code[3];
  encoding.scheme = EncodingScheme::evex;
  encoding.opcode_map = first_byte & 7;
  encoding.vector_size <<= third_byte >> 5 & 3;
  encoding.register_extension |= ~first_byte & 16;
  encoding.source_register |= (~third_byte & 8) << 1;
  encoding.mask_register = third_byte & 7;
  encoding.is_broadcast = (third_byte & 0x10) != 0;
  encoding.has_unusual_address |= (first_byte & 8) != 0 || (second_byte & 4) == 0;
  return code + 4;
}

// Returns the address of the opcode.
const uint8_t* decode_legacy_escape(const uint8_t* code, Encoding& encoding) {
  if ((*code & 0xf0) == 0x40) {
    encoding.is_wide = (*code & 8) != 0;
    decode_extensions(*code++, encoding);
  }
  if (*code != 0x0f) return code;
  encoding.opcode_map = code[1] == 0x38 ? 2 : code[1] == 0x3a ? 3 : 1;
  return code + (encoding.opcode_map == 1 ? 1 : 2);
}

}  // namespace

Encoding decode_opcode(const uint8_t* code) {
  constexpr std::string_view kLegacyPrefixes = "\x26\x2e\x36\x3e\x64\x65\x66\x67\xf0\xf2\xf3";
  Encoding encoding;
  for (; kLegacyPrefixes.find(static_cast<char>(*code)) != std::string_view::npos; ++code) {
    if (*code == 0x66 && encoding.prefix == OperandPrefix::none)
      encoding.prefix = OperandPrefix::x66;
    if (*code == 0xf3) encoding.prefix = OperandPrefix::xf3;
    if (*code == 0xf2) encoding.prefix = OperandPrefix::xf2;
    encoding.is_thread_local |= *code == 0x64;
    encoding.has_unusual_address |= *code == 0x65 || *code == 0x67;
  }
  const bool has_vector_prefix = *code == 0xc4 || *code == 0xc5 || *code == 0x62;
  code = has_vector_prefix ? decode_vector_prefix(code, encoding)
                           : decode_legacy_escape(code, encoding);
  encoding.opcode = *code;
  encoding.modrm = code + 1;
  return encoding;
}

}  // namespace tidemark
