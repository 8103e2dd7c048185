// The SIGSYS handler, which passes each trapped call to the part that treats it.
#include <sched.h>
#include <ucontext.h>

#include "common/check.h"
#include "restart/calls/call_filter.h"
#include "restart/calls/descriptor_table.h"
#include "restart/calls/emulated_calls.h"
#include "restart/calls/hints.h"
#include "restart/calls/live_calls.h"
#include "restart/calls/replayed_calls.h"
#include "restart/calls/written_paths.h"

// clone() cannot run inside a signal handler, because the child continues on another stack or on
// the same one. So the handler returns to a stub that makes the call and jumps back to its site.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::visibility("hidden")]] const char tidemark_clone_stubs[];
extern "C" {
[[gnu::visibility("hidden"), gnu::used]] constinit std::atomic<uintptr_t>
    tidemark_clone_sites[32]{};
}
asm(R"(
  .pushsection .text
  .balign 8
  .hidden tidemark_clone_stubs
tidemark_clone_stubs:
  .set index, 0
  .rept 32
  syscall
  jmp *tidemark_clone_sites + 8 * index(%rip)
  .set index, index + 1
  .endr
  .popsection
)");

namespace tidemark {
namespace {

constexpr size_t kCloneStubSize = 8;
constexpr int kSeccompSignalCode = 1;

uintptr_t get_clone_stub(uintptr_t site) {
  for (size_t index = 0;; ++index) {
    TIDEMARK_CHECK(index < std::size(tidemark_clone_sites));
    uintptr_t present_site = 0;
    if (tidemark_clone_sites[index].compare_exchange_strong(present_site, site) ||
        present_site == site) {
      return reinterpret_cast<uintptr_t>(tidemark_clone_stubs) + index * kCloneStubSize;
    }
  }
}

void note_clone(const Call& call) {
  const bool has_flags = call.number != SYS_fork && call.number != SYS_vfork;
  // The argument of clone3() begins with the flags.
  const long flags = !has_flags || call.arguments[0] == 0 ? 0
                     : call.number == SYS_clone           ? call.arguments[0]
                                                : *reinterpret_cast<long*>(call.arguments[0]);
  const bool is_thread = (flags & CLONE_THREAD) != 0;
  const FixedMessage reason("the program started a {}", is_thread ? "thread" : "subprocess");
  if (!is_thread) note_unreplayable_operation(reason);
  note_unreproducible_event(reason);
}

long run_logged_call(const Call& call) {
  if (!is_recorded_thread || !is_log_active()) return execute_unrecorded_call(call);
  const RecordingScope scope;
  skip_optional_hints();
  return is_replaying() ? replay_call(call) : record_call(call);
}

// The log needs the copied bytes. Callers of sendfile() and copy_file_range() handle short counts.
long run_copy(const Call& call) {
  alignas(4096) static std::array<std::byte, size_t{256} << 10> buffer;
  const bool is_sendfile = call.number == SYS_sendfile;
  const long source = call.arguments[is_sendfile ? 1 : 0];
  const long target = call.arguments[is_sendfile ? 0 : 2];
  auto* const source_offset = reinterpret_cast<long*>(call.arguments[is_sendfile ? 2 : 1]);
  auto* const target_offset = is_sendfile ? nullptr : reinterpret_cast<long*>(call.arguments[3]);
  const auto transfer_bytes = [](int number, long descriptor, size_t size, const long* offset) {
    return run_logged_call(Call(*find_call_description(number),
                                {descriptor, reinterpret_cast<long>(buffer.data()),
                                 static_cast<long>(size), offset != nullptr ? *offset : 0}));
  };
  const size_t max_size = std::min<size_t>(call.arguments[is_sendfile ? 3 : 4], buffer.size());
  const long read_size = transfer_bytes(source_offset != nullptr ? SYS_pread64 : SYS_read, source,
                                        max_size, source_offset);
  if (read_size <= 0) return read_size;
  const long result = transfer_bytes(target_offset != nullptr ? SYS_pwrite64 : SYS_write, target,
                                     read_size, target_offset);
  const long written_size = std::max(result, 0L);
  if (target_offset != nullptr) *target_offset += written_size;
  if (source_offset != nullptr) {
    *source_offset += written_size;
  } else if (written_size < read_size) {
    run_logged_call(
        Call(*find_call_description(SYS_lseek), {source, written_size - read_size, SEEK_CUR}));
  }
  return result;
}

long run_application_call(const Call& call) {
  switch (call.treatment) {
    case Treatment::input:
    case Treatment::output:
      return run_logged_call(call);
    case Treatment::hint:
      return run_hint_call(call);
    case Treatment::memory:
      return run_memory_call(call);
    case Treatment::copy:
      if (is_recorded_thread && is_log_active()) return run_copy(call);
      [[fallthrough]];
    default:
      mark_descriptor_used(call.get_descriptor());
      note_unreplayable_operation(FixedMessage("the program called {}", call.name));
      return call.execute_call();
  }
}

long run_unlisted_call(int number, const SystemCallArguments& arguments) {
  if (number == SYS_futex) return emulate_timed_futex(arguments);
  if (is_application_code()) {
    note_unreproducible_event(
        FixedMessage("the program made the system call with number {}", number));
  }
  return invoke_system_call(number, arguments);
}

}  // namespace

void announce_fork() {
  note_unreplayable_operation(FixedMessage("the program started a subprocess"));
}

bool handle_call_trap(const siginfo_t& info, void* context) {
  if (info.si_code != kSeccompSignalCode || info.si_errno != kTrapTag) return false;
  auto& user_context = *static_cast<ucontext_t*>(context);
  greg_t* registers = user_context.uc_mcontext.gregs;
  const SystemCallArguments arguments{registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                                      registers[REG_R10], registers[REG_R8],  registers[REG_R9]};
  const CallDescription* description = find_call_description(info.si_syscall);
  if (description == nullptr) {
    registers[REG_RAX] = run_unlisted_call(info.si_syscall, arguments);
    return true;
  }
  const Call call(*description, arguments);
  if (call.treatment == Treatment::clone) {
    if (is_application_code()) note_clone(call);
    registers[REG_RAX] = call.number;
    registers[REG_RIP] = static_cast<greg_t>(get_clone_stub(registers[REG_RIP]));
  } else if (call.treatment == Treatment::emulated) {
    registers[REG_RAX] = emulate_call(call, user_context);
  } else if (is_application_code()) {
    registers[REG_RAX] = run_application_call(call);
    if (registers[REG_RAX] >= 0) track_written_path(call);
  } else {
    registers[REG_RAX] = call.execute_call();
  }
  return true;
}

}  // namespace tidemark
