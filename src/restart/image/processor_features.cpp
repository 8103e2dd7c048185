#include "restart/image/processor_features.h"

#include <cpuid.h>
#include <fmt/format.h>

#include <array>
#include <cstring>
#include <stdexcept>

#include "restart/image/image_format.h"
#include "restart/image/process_image.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

enum Register { eax, ebx, ecx, edx };

struct FeatureWord {
  unsigned leaf;
  unsigned subleaf;
  Register output;
  // Pairs of a bit index and its name.
  std::string_view features;
};

// Only instruction sets. The other bits differ between microcode versions and hypervisors.
constexpr FeatureWord kFeatureWords[] = {
    {1, 0, ecx,
     "0 sse3 1 pclmulqdq 9 ssse3 12 fma 13 cx16 19 sse4_1 20 sse4_2 22 movbe 23 popcnt 25 aes "
     "27 osxsave 28 avx 29 f16c 30 rdrand"},
    {7, 0, ebx,
     "3 bmi1 5 avx2 8 bmi2 11 rtm 16 avx512f 17 avx512dq 18 rdseed 19 adx 21 avx512ifma "
     "23 clflushopt 24 clwb 27 avx512er 28 avx512cd 29 sha_ni 30 avx512bw 31 avx512vl"},
    {7, 0, ecx,
     "1 avx512vbmi 6 avx512_vbmi2 8 gfni 9 vaes 10 vpclmulqdq 11 avx512_vnni 12 avx512_bitalg "
     "14 avx512_vpopcntdq 22 rdpid"},
    {7, 0, edx, "22 amx_bf16 23 avx512_fp16 24 amx_tile 25 amx_int8"},
    {7, 1, eax, "4 avx_vnni 5 avx512_bf16 23 avx_ifma"},
    {0xd, 1, eax, "1 xsavec"},
    {0x80000001, 0, ecx, "5 lzcnt 6 sse4a 11 xop 16 fma4"},
    {0x80000001, 0, edx, "27 rdtscp"},
};

std::array<unsigned, 4> read_cpuid(unsigned leaf, unsigned subleaf) {
  std::array<unsigned, 4> values{};
  __get_cpuid_count(leaf, subleaf, &values[eax], &values[ebx], &values[ecx], &values[edx]);
  return values;
}

unsigned read_enabled_register_sets() {
  if ((read_cpuid(1, 0)[ecx] & bit_OSXSAVE) == 0) return 0;
  unsigned low_bits = 0;
  asm("xgetbv" : "=a"(low_bits) : "c"(0) : "edx");
  return low_bits;
}

}  // namespace

std::string describe_processor() {
  const std::array<unsigned, 4> identity = read_cpuid(0, 0);
  const std::array<unsigned, 3> vendor{identity[ebx], identity[edx], identity[ecx]};
  // Vendors round approximate reciprocals differently. Signal frames and the dynamic linker's
  // buffers depend on the layout of the XSAVE area.
  std::string description =
      fmt::format("vendor={} xcr0={:#x} xsave_size={}",
                  std::string_view(reinterpret_cast<const char*>(vendor.data()), sizeof vendor),
                  read_enabled_register_sets(), read_cpuid(0xd, 0)[ebx]);
  for (auto [leaf, subleaf, output, features] : kFeatureWords) {
    const unsigned bits = read_cpuid(leaf, subleaf)[output];
    while (!features.empty()) {
      const unsigned long bit_index = parse_integer(take_word(features));
      const std::string_view name = take_word(features);
      if ((bits >> bit_index & 1) != 0) description += fmt::format(" {}", name);
    }
  }
  return description;
}

std::optional<std::string> find_processor_difference(std::string_view required,
                                                     std::string_view available) {
  const std::string available_words = fmt::format(" {} ", available);
  std::string missing_words;
  while (!required.empty()) {
    const std::string_view word = take_word(required);
    if (available_words.find(fmt::format(" {} ", word)) == std::string::npos) {
      missing_words += fmt::format(" {}", word);
    }
  }
  if (missing_words.empty()) return std::nullopt;
  return fmt::format("the process image needs a processor with{}, but this one has {}",
                     missing_words, available);
}

void check_image_processor(std::span<const std::byte> first_bytes) {
  ImageHeader header;
  if (first_bytes.size() < sizeof header) return;
  std::memcpy(&header, first_bytes.data(), sizeof header);
  if (header.magic != kImageMagic) return;
  header.processor.back() = 0;
  if (auto difference = find_processor_difference(header.processor.data(), describe_processor())) {
    throw std::runtime_error(*difference);
  }
}

}  // namespace tidemark
