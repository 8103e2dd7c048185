#include "restart/log/strict_mode.h"

#include <sys/prctl.h>
#include <ucontext.h>

#include <algorithm>

#include "restart/log/log_state.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// The C library maps these.
constexpr std::string_view kSystemFileNames[] = {
    "ld.so.cache", "locale-archive",  "gconv-modules.cache", "LC_ADDRESS",
    "LC_COLLATE",  "LC_CTYPE",        "LC_IDENTIFICATION",   "LC_MEASUREMENT",
    "LC_MESSAGES", "SYS_LC_MESSAGES", "LC_MONETARY",         "LC_NAME",
    "LC_NUMERIC",  "LC_PAPER",        "LC_TELEPHONE",        "LC_TIME"};

constinit thread_local bool has_timestamp_trap [[gnu::tls_model("initial-exec")]] = false;
constinit AddressRange exempt_code;

void emulate_rdtsc(greg_t* registers) {
  set_timestamp_trap(false);
  const uint64_t count = __builtin_ia32_rdtsc();
  set_timestamp_trap(true);
  registers[REG_RAX] = static_cast<uint32_t>(count);
  registers[REG_RDX] = static_cast<uint32_t>(count >> 32);
  registers[REG_RIP] += 2;
}

}  // namespace

bool is_system_data(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  const std::string_view directory = path.substr(0, path.size() - name.size());
  const std::string_view base_name = name.substr(0, name.find_last_not_of(".0123456789") + 1);
  return (base_name.starts_with("lib") && base_name.ends_with(".so")) ||
         (directory.ends_with("/LC_MESSAGES/") && name.ends_with(".mo")) ||
         std::ranges::count(kSystemFileNames, name) != 0;
}

bool is_timestamp_trapped() { return has_timestamp_trap; }

void set_timestamp_trap(bool is_enabled) {
  if (std::exchange(has_timestamp_trap, is_enabled) == is_enabled) return;
  call_kernel(SYS_prctl, PR_SET_TSC, is_enabled ? PR_TSC_SIGSEGV : PR_TSC_ENABLE);
}

void exempt_timestamp_code(AddressRange code) { exempt_code = code; }

bool handle_timestamp_fault(const siginfo_t& info, void* context) {
  if (!has_timestamp_trap || info.si_signo != SIGSEGV || info.si_code != SI_KERNEL) return false;
  greg_t* const registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const auto* code = reinterpret_cast<const unsigned char*>(registers[REG_RIP]);
  const bool is_rdtsc = code[0] == 0x0f && code[1] == 0x31;
  const bool is_rdtscp = code[0] == 0x0f && code[1] == 0x01 && code[2] == 0xf9;
  if (!is_rdtsc && !is_rdtscp) return false;
  if (is_rdtsc && exempt_code.contains(registers[REG_RIP])) return emulate_rdtsc(registers), true;
  // This also ends the trap, so the instruction succeeds when the handler returns.
  require_commit_checkpoint(FixedMessage("the program read the time-stamp counter"));
  return true;
}

}  // namespace tidemark
