#include "restart/process/code_scan.h"

#include <link.h>

#include <algorithm>

#include "restart/log/log_state.h"

namespace tidemark {
namespace {

constinit unsigned long long scanned_change_count = 0;
constinit FirstReason untrappable_code;

// Nearly every program loads these. clocks.h redirects the uses in the first two, and the others
// only seed cryptographic keys.
bool is_exempt_library(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return std::ranges::any_of(
      std::array{"linux-vdso", "libstdc++", "libcrypto", "libgcrypt", "libsodium"},
      [&](const char* prefix) { return name.starts_with(prefix); });
}

// The encoding, also of RDPID, is 0F C7 and a byte from F0. Other code has that sequence almost
// only inside negative 32-bit displacements, which end with FF or follow the opcode of a call or
// jump.
bool has_random_instruction(std::string_view code) {
  const auto get_byte = [&](size_t index) {
    return index < code.size() ? static_cast<unsigned char>(code[index]) : 0;
  };
  for (size_t index = 0; (index = code.find("\x0f\xc7", index)) != code.npos; ++index) {
    const bool follows_branch = get_byte(index - 2) == 0xe8 || get_byte(index - 2) == 0xe9;
    const bool is_displacement =
        get_byte(index + 3) == 0xff || (follows_branch && get_byte(index + 2) >= 0xfc);
    if (get_byte(index + 2) >= 0xf0 && !is_displacement) return true;
  }
  return false;
}

int scan_object(dl_phdr_info* object, size_t, void*) {
  if (is_exempt_library(object->dlpi_name)) return 0;
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    const uintptr_t begin = object->dlpi_addr + segment.p_vaddr;
    // This library contains a copy of libstdc++.
    if (segment.p_type != PT_LOAD || (~segment.p_flags & (PF_R | PF_X)) != 0 ||
        AddressRange{begin, begin + segment.p_memsz}.contains(
            reinterpret_cast<uintptr_t>(&scan_object)) ||
        !has_random_instruction({reinterpret_cast<const char*>(begin), segment.p_filesz})) {
      continue;
    }
    untrappable_code.set_reason(
        FixedMessage("{} contains the instruction RDRAND, RDSEED or RDPID",
                     *object->dlpi_name != '\0' ? object->dlpi_name : "the executable"));
  }
  return 0;
}

int read_change_count(dl_phdr_info* object, size_t, void* count) {
  *static_cast<unsigned long long*>(count) = object->dlpi_adds + object->dlpi_subs;
  return 1;
}

}  // namespace

void scan_loaded_code() {
  unsigned long long change_count = 0;
  ::dl_iterate_phdr(read_change_count, &change_count);
  if (std::exchange(scanned_change_count, change_count) == change_count) return;
  untrappable_code.clear_reason();
  ::dl_iterate_phdr(scan_object, nullptr);
}

void record_untrappable_code() {
  if (!untrappable_code.is_set()) return;
  require_commit_checkpoint(FixedMessage("{}", untrappable_code.get_text()));
}

}  // namespace tidemark
