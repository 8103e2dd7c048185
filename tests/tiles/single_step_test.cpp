#include "worker/tiles/single_step.h"

#include <gtest/gtest.h>

#include <vector>

namespace tidemark::test {
namespace {

struct Instruction {
  const char* text;
  std::vector<uint8_t> code;
  size_t expected_size;
};

TEST(MeasureAccess, KnowsVectorSizesAndMasks) {
  const std::vector<Instruction> instructions{
      {"mov (%rax),%rbx", {0x48, 0x8b, 0x18}, 1},
      {"rep movsb", {0xf3, 0xa4}, 1},
      {"movsd (%r8),%xmm0", {0xf2, 0x41, 0x0f, 0x10, 0x00}, 1},
      {"addss (%rax),%xmm0", {0xf3, 0x0f, 0x58, 0x00}, 1},
      {"movq (%rax),%mm0", {0x0f, 0x6f, 0x00}, 1},
      {"cvtps2pd (%rax),%xmm0", {0x0f, 0x5a, 0x00}, 1},
      {"movupd %fs:(%r8),%xmm0", {0x64, 0x66, 0x41, 0x0f, 0x10, 0x00}, 16},
      {"movdqu (%rax),%xmm9", {0xf3, 0x44, 0x0f, 0x6f, 0x08}, 16},
      {"cmpltps (%rax),%xmm0", {0x0f, 0xc2, 0x00, 0x01}, 16},
      {"vmulsd (%rax),%xmm1,%xmm0", {0xc5, 0xf3, 0x59, 0x00}, 1},
      {"vmulpd (%rax),%ymm1,%ymm0", {0xc5, 0xf5, 0x59, 0x00}, 32},
      {"vmovdqu (%r9),%ymm0", {0xc4, 0xc1, 0x7e, 0x6f, 0x01}, 32},
      {"vmovdqu64 (%rax),%ymm16", {0x62, 0xe1, 0xfe, 0x28, 0x6f, 0x00}, 32},
      {"vmovupd (%rax),%zmm0", {0x62, 0xf1, 0xfd, 0x48, 0x10, 0x00}, 64},
      {"vaddpd (%rax){1to8},%zmm1,%zmm0", {0x62, 0xf1, 0xf5, 0x58, 0x58, 0x00}, 1},
      {"vmovupd (%rax),%zmm0{%k1}", {0x62, 0xf1, 0xfd, 0x49, 0x10, 0x00}, 0},
      {"vmaskmovpd (%rax),%ymm1,%ymm0", {0xc4, 0xe2, 0x75, 0x2d, 0x00}, 0},
      {"vpmaskmovq %ymm0,%ymm1,(%rax)", {0xc4, 0xe2, 0xf5, 0x8e, 0x00}, 0},
      {"maskmovdqu %xmm1,%xmm0", {0x66, 0x0f, 0xf7, 0xc1}, 0},
  };
  for (const auto& [text, code, expected_size] : instructions)
    EXPECT_EQ(measure_access(code.data()), expected_size) << text;
}

}  // namespace
}  // namespace tidemark::test
