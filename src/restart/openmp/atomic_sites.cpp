#include "restart/openmp/atomic_sites.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <stdexcept>

namespace tidemark {
namespace {

using Code = std::span<const uint8_t>;

// Version 1, with the 32-bit relative encodings that all linkers for x86-64 choose.
constexpr int32_t kUnwindTableFormat = 0x3b031b01;

// Reads the search table of .eh_frame_hdr, and each function's size from its frame description.
std::vector<Code> list_functions(const LoadedObject& object) {
  const auto segments = object.get_segments();
  const auto segment = std::ranges::find(segments, PT_GNU_EH_FRAME, &Elf64_Phdr::p_type);
  if (segment == segments.end()) throw std::runtime_error("it has no unwind table");
  const auto* table = reinterpret_cast<const uint8_t*>(object.get_base() + segment->p_vaddr);
  const auto* words = reinterpret_cast<const int32_t*>(table);
  if (words[0] != kUnwindTableFormat)
    throw std::runtime_error("its unwind table has another format");
  std::vector<Code> functions;
  for (int32_t index = 0; index < words[2]; ++index) {
    const uint8_t* begin = table + words[3 + 2 * index];
    const auto* description = reinterpret_cast<const int32_t*>(table + words[4 + 2 * index]);
    if (reinterpret_cast<const uint8_t*>(description + 2) + description[2] != begin) {
      throw std::runtime_error("its frame descriptions have another format");
    }
    functions.emplace_back(begin, description[3]);
  }
  return functions;
}

// Adds the code without frame descriptions, as from -fno-asynchronous-unwind-tables. The function
// of DT_FINI follows all of it, whereas the executable segment may continue with data.
std::vector<Code> list_code_ranges(const LoadedObject& object) {
  const uintptr_t end_offset = object.get_dynamic_value(DT_FINI);
  const auto* const code_end = reinterpret_cast<const uint8_t*>(object.get_base() + end_offset);
  const std::vector<Code> functions = list_functions(object);
  std::vector<Code> ranges;
  for (size_t index = 0; index < functions.size(); ++index) {
    ranges.push_back(functions[index]);
    const uint8_t* const gap_begin = std::to_address(functions[index].end());
    const uint8_t* const gap_end =
        index + 1 < functions.size() ? std::min(functions[index + 1].data(), code_end) : code_end;
    if (gap_begin >= gap_end || !object.is_in_one_segment(gap_begin, gap_end)) continue;
    // Zeros pad the start of a section.
    ranges.emplace_back(std::find_if(gap_begin, gap_end, [](uint8_t byte) { return byte != 0; }),
                        gap_end);
  }
  return ranges;
}

// Searches for a LOCK prefix, operand-size and REX prefixes, and one of the opcodes.
bool may_contain_site(Code code) {
  const auto get_byte = [&](size_t index) { return index < code.size() ? code[index] : 0; };
  for (size_t index = 0; index < code.size(); ++index) {
    if (code[index] != 0xf0) continue;
    size_t opcode_index = index + 1;
    while (get_byte(opcode_index) == 0x66 || (get_byte(opcode_index) & 0xf0) == 0x40)
      ++opcode_index;
    const int opcode = get_byte(opcode_index + 1) & 0xfe;
    if (get_byte(opcode_index) == 0x0f && (opcode == 0xb0 || opcode == 0xc0 || opcode == 0xc6))
      return true;
  }
  return false;
}

}  // namespace

std::vector<AtomicSite> find_atomic_sites(const LoadedObject& object, const char* decoder_path) {
  std::vector<Code> functions = list_code_ranges(object);
  std::erase_if(functions, [](Code code) { return !may_contain_site(code); });
  if (functions.empty()) return {};
  const std::unique_ptr<void, int (*)(void*)> plugin(::dlopen(decoder_path, RTLD_NOW), ::dlclose);
  if (plugin == nullptr) throw std::runtime_error(::dlerror());
  const auto decode_function = reinterpret_cast<decltype(&tidemark_decode_function)>(
      ::dlsym(plugin.get(), "tidemark_decode_function"));
  if (decode_function == nullptr) throw std::runtime_error(::dlerror());
  std::vector<AtomicSite> sites;
  const auto add_site = [](void* list, const AtomicSite& site) {
    static_cast<std::vector<AtomicSite>*>(list)->push_back(site);
  };
  for (const Code code : functions) {
    if (decode_function(code.data(), code.size(), add_site, &sites)) continue;
    throw std::runtime_error(
        fmt::format("its function at {:#x} has an unknown instruction",
                    reinterpret_cast<uintptr_t>(code.data()) - object.get_base()));
  }
  return sites;
}

}  // namespace tidemark
