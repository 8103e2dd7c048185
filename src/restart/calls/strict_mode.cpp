#include "restart/calls/strict_mode.h"

#include <sys/prctl.h>
#include <ucontext.h>

#include <algorithm>
#include <set>

#include "restart/calls/log_state.h"
#include "restart/system/proc_files.h"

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

// Code is exempt, because Linux refuses writes to a running executable.
void check_mappings() {
  std::set<std::string, std::less<>> code_paths;
  std::set<std::string, std::less<>> data_paths;
  for_each_line("/proc/self/maps", [&](std::string_view line) {
    const uintptr_t address = parse_integer(take_word(line), 16);
    const std::string_view permissions = take_word(line);
    for (int index = 0; index < 3; ++index) take_word(line);
    const std::string_view path = line.substr(std::min(line.find_first_not_of(' '), line.size()));
    // Shared memory is a memory file of the library, and checkpoints refuse the program's.
    if (!path.starts_with('/') || kLibraryMappingRange.contains(address) ||
        path.starts_with("/memfd:tidemark") || is_system_data(path)) {
      return;
    }
    (permissions[2] == 'x' ? code_paths : data_paths).emplace(path);
  });
  for (const std::string& path : data_paths) {
    if (!code_paths.contains(path)) {
      note_unlogged_input(FixedMessage("the program has mapped {}", path));
    }
  }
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
