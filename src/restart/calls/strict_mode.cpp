#include "restart/calls/strict_mode.h"

#include <sys/prctl.h>
#include <ucontext.h>

#include <algorithm>

#include "restart/calls/log_state.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constinit thread_local bool has_timestamp_trap [[gnu::tls_model("initial-exec")]] = false;

}  // namespace

bool is_system_data(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.ends_with(".so") || name.find(".so.") != std::string_view::npos ||
         name == "locale-archive" || name == "gconv-modules.cache" ||
         path.find("/LC_") != std::string_view::npos;
}

bool is_timestamp_trapped() { return has_timestamp_trap; }

void set_timestamp_trap(bool is_enabled) {
  if (std::exchange(has_timestamp_trap, is_enabled) == is_enabled) return;
  call_kernel(SYS_prctl, PR_SET_TSC, is_enabled ? PR_TSC_SIGSEGV : PR_TSC_ENABLE);
}

bool handle_timestamp_fault(const siginfo_t& info, void* context) {
  if (!has_timestamp_trap || info.si_signo != SIGSEGV || info.si_code != SI_KERNEL) return false;
  const auto* code = reinterpret_cast<const unsigned char*>(
      static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP]);
  const bool is_rdtsc = code[0] == 0x0f && code[1] == 0x31;
  const bool is_rdtscp = code[0] == 0x0f && code[1] == 0x01 && code[2] == 0xf9;
  if (!is_rdtsc && !is_rdtscp) return false;
  // This also ends the trap, so the instruction succeeds when the handler returns.
  note_unreproducible_event(FixedMessage("the program read the time-stamp counter"));
  return true;
}

}  // namespace tidemark
