#include "restart/calls/strict_mode.h"

#include <sys/prctl.h>
#include <ucontext.h>

#include <algorithm>
#include <set>
#include <vector>

#include "restart/calls/clocks.h"
#include "restart/calls/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// A released thread needs a processor before it can block again.
constexpr int kBlockCheckCount = 5000;
constexpr timespec kBlockCheckInterval{0, 100'000};

struct IdleThread {
  int id = 0;
  // The line of /proc/PID/task/TID/syscall, with the arguments and the stack pointer.
  std::string blocking_call;
  int64_t run_time_ns = 0;
};

// Never destroyed. Its threads are those of the process that has taken the last checkpoint.
constinit std::vector<IdleThread>* idle_threads = nullptr;
constinit bool were_threads_idle = false;
constinit thread_local bool has_timestamp_trap [[gnu::tls_model("initial-exec")]] = false;

// Returns -1 if the thread has ended.
int64_t read_run_time(int thread_id) {
  // The kernel's identifier of a thread's scheduler clock.
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(thread_id) << 3 | 6);
  timespec time{};
  if (call_kernel(SYS_clock_gettime, clock, &time) != 0) return -1;
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

std::string read_blocking_call(int thread_id) {
  std::string call;
  for_each_line(FixedMessage("/proc/self/task/{}/syscall", thread_id).get_text(),
                [&](std::string_view line) { call = line; });
  return call;
}

// Only another thread of the process, or a signal, ends a futex wait without a timeout.
bool is_untimed_wait(std::string_view call) {
  const bool is_futex = parse_integer<int>(take_word(call)) == SYS_futex;
  for (int index = 0; index < 3; ++index) take_word(call);
  return is_futex && take_word(call) == "0x0";
}

void note_running_thread() {
  note_unreproducible_event(FixedMessage("a second thread of the program has run"));
}

void wait_until_blocked(IdleThread& thread) {
  for (int count = 0; count < kBlockCheckCount; ++count) {
    if (read_blocking_call(thread.id) == thread.blocking_call) {
      thread.run_time_ns = read_run_time(thread.id);
      return;
    }
    call_kernel(SYS_nanosleep, &kBlockCheckInterval, nullptr);
  }
  note_running_thread();
}

bool is_locale_data(std::string_view path) {
  return path.ends_with("/locale-archive") || path.ends_with("/gconv-modules.cache") ||
         path.find("/LC_") != std::string_view::npos;
}

// The image has each mapping by value, while this process sees later changes of the file. Code is
// exempt: Linux refuses writes to a running executable, and libraries are replaced, not rewritten.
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
        path.starts_with("/memfd:tidemark") || is_locale_data(path)) {
      return;
    }
    (permissions[2] == 'x' ? code_paths : data_paths).emplace(path);
  });
  for (const std::string& path : data_paths) {
    if (!code_paths.contains(path)) {
      note_unreproducible_event(FixedMessage("the program has mapped {}", path));
    }
  }
}

}  // namespace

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

void inspect_threads_before_checkpoint() {
  if (idle_threads == nullptr) idle_threads = new std::vector<IdleThread>;
  idle_threads->clear();
  const std::vector<int> library_ids = get_library_thread_ids();
  for_each_numeric_entry("/proc/self/task", [&](int id) {
    if (id != get_real_thread_id() && std::ranges::count(library_ids, id) == 0) {
      idle_threads->push_back({id, read_blocking_call(id), read_run_time(id)});
    }
  });
  // If none has run during the inspection, all were blocked at once, and none can wake another.
  were_threads_idle =
      std::ranges::all_of(*idle_threads,
                          [](const IdleThread& thread) {
                            return is_untimed_wait(thread.blocking_call) &&
                                   read_blocking_call(thread.id) == thread.blocking_call;
                          }) &&
      std::ranges::all_of(*idle_threads, [](const IdleThread& thread) {
        return read_run_time(thread.id) == thread.run_time_ns;
      });
}

void start_strict_checks() {
  // The vDSO's own functions execute RDTSC.
  if (is_vdso_redirected()) set_timestamp_trap(true);
  if (!were_threads_idle) note_running_thread();
  for (IdleThread& thread : *idle_threads) {
    if (!log_state.unreproducible_reason.is_set()) wait_until_blocked(thread);
  }
  check_mappings();
}

void stop_strict_checks() {
  set_timestamp_trap(false);
  idle_threads->clear();
}

void check_idle_threads() {
  if (log_state.unreproducible_reason.is_set()) return;
  for (const IdleThread& thread : *idle_threads) {
    if (read_run_time(thread.id) != thread.run_time_ns) return note_running_thread();
  }
}

}  // namespace tidemark
