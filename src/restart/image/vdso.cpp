#include "restart/image/vdso.h"

#include <dlfcn.h>

#include <array>
#include <cstring>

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
// Empty once the functions are replaced.
AddressRange kernel_range;

}  // namespace

void locate_vdso_functions() {
  void* const vdso = ::dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  if (vdso == nullptr) return;
  for (VdsoFunction& function : functions) function.address = ::dlsym(vdso, function.name);
  // Older kernels lack some functions, which is no error of the program's.
  ::dlerror();
  for_each_line("/proc/self/maps", [](std::string_view line) {
    if (!line.ends_with("[vdso]")) return;
    kernel_range = {parse_integer(take_word(line, "-"), 16), parse_integer(take_word(line), 16)};
  });
}

bool is_kernel_vdso_address(uintptr_t address) { return kernel_range.contains(address); }

void replace_vdso_functions() {
  const AddressRange range = std::exchange(kernel_range, {});
  if (range.size() == 0) return;
  check_restore_step(call_kernel(SYS_mprotect, range.begin, range.size(), PROT_READ | PROT_WRITE),
                     "unprotecting the vDSO");
  for (const VdsoFunction& function : functions) {
    if (function.address == nullptr) continue;
    // mov $NUMBER, %eax; syscall; ret. Functions are aligned to 16 bytes.
    std::array<uint8_t, 8> code{0xb8, 0, 0, 0, 0, 0x0f, 0x05, 0xc3};
    std::memcpy(&code[1], &function.system_call, sizeof function.system_call);
    std::memcpy(function.address, code.data(), code.size());
  }
  check_restore_step(call_kernel(SYS_mprotect, range.begin, range.size(), PROT_READ | PROT_EXEC),
                     "protecting the vDSO");
}

}  // namespace tidemark
