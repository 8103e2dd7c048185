#include "restart/image/vdso.h"

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "common/posix.h"
#include "restart/image/restorer.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

struct VdsoFunction {
  const char* name;
  uint16_t system_call;
  void* address;
};

std::array<VdsoFunction, 6> functions{{{"__vdso_clock_gettime", SYS_clock_gettime},
                                       {"__vdso_clock_getres", SYS_clock_getres},
                                       {"__vdso_gettimeofday", SYS_gettimeofday},
                                       {"__vdso_time", SYS_time},
                                       {"__vdso_getcpu", SYS_getcpu},
                                       {"__vdso_getrandom", SYS_getrandom}}};
AddressRange vdso_range;
bool is_replaced = false;

// Functions are aligned to 16 bytes, which bounds `code`. Returns 0 or a negated error number.
long overwrite_function(const VdsoFunction& function, std::span<const uint8_t> code) {
  if (function.address == nullptr) return 0;
  const auto protect_vdso = [](int protection) {
    return call_kernel(SYS_mprotect, vdso_range.begin, vdso_range.size(), protection);
  };
  // Other threads may be executing another function.
  if (const long result = protect_vdso(PROT_READ | PROT_WRITE | PROT_EXEC)) return result;
  std::memcpy(function.address, code.data(), code.size());
  return protect_vdso(PROT_READ | PROT_EXEC);
}

}  // namespace

void locate_vdso_functions() {
  void* const vdso = ::dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  if (vdso == nullptr) return;
  for (VdsoFunction& function : functions) function.address = ::dlsym(vdso, function.name);
  // Older kernels lack some functions, which is no error of the program's.
  ::dlerror();
  for_each_line("/proc/self/maps", [](std::string_view line) {
    if (!line.ends_with("[vdso]")) return;
    vdso_range = {parse_integer(take_word(line, "-"), 16), parse_integer(take_word(line), 16)};
  });
}

bool is_kernel_vdso_address(uintptr_t address) {
  return !is_replaced && vdso_range.contains(address);
}

void replace_vdso_functions() {
  is_replaced = true;
  for (const VdsoFunction& function : functions) {
    // mov $NUMBER, %eax; syscall; ret
    std::array<uint8_t, 8> code{0xb8, 0, 0, 0, 0, 0x0f, 0x05, 0xc3};
    std::memcpy(&code[1], &function.system_call, sizeof function.system_call);
    check_restore_step(overwrite_function(function, code), "changing the vDSO");
  }
}

bool redirect_vdso_function(long system_call, const void* target) {
  // movabs $TARGET, %rax; jmp *%rax
  std::array<uint8_t, 12> code{0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xe0};
  std::memcpy(&code[2], &target, sizeof target);
  return overwrite_function(*std::ranges::find(functions, system_call, &VdsoFunction::system_call),
                            code) == 0;
}

}  // namespace tidemark
