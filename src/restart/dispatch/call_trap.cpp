// The SIGSYS handler, which passes each trapped call to the part that treats it.
#include <sched.h>
#include <sys/wait.h>
#include <ucontext.h>

#include "restart/clocks/processor_usage.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/high_descriptors.h"
#include "restart/descriptors/lock_uses.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/descriptors/working_directory.h"
#include "restart/descriptors/written_paths.h"
#include "restart/dispatch/call_log.h"
#include "restart/dispatch/emulated_calls.h"
#include "restart/dispatch/hint_calls.h"
#include "restart/dispatch/interval_checkpoints.h"
#include "restart/dispatch/live_calls.h"
#include "restart/dispatch/ordered_outputs.h"
#include "restart/dispatch/private_semaphores.h"
#include "restart/dispatch/replayed_calls.h"
#include "restart/dispatch/shell_commands.h"
#include "restart/dispatch/unlogged_calls.h"
#include "restart/files/directory_listings.h"
#include "restart/files/exclusive_mappings.h"
#include "restart/files/host_dependency.h"
#include "restart/files/host_paths.h"
#include "restart/files/library_identities.h"
#include "restart/files/local_listings.h"
#include "restart/files/undo_journal.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/image/clone_stubs.h"
#include "restart/image/process_image.h"
#include "restart/log/cancellation.h"
#include "restart/log/executable_link.h"
#include "restart/log/hints.h"
#include "restart/process/call_filter.h"
#include "restart/process/descendants.h"
#include "restart/process/translated_calls.h"
#include "restart/signals/deferred_signals.h"
#include "restart/signals/wait_signals.h"
#include "restart/system/proc_files.h"
#include "restart/threads/thread_checks.h"

namespace tidemark {
namespace {

constexpr int kSeccompSignalCode = 1;
// CLONE_CLEAR_SIGHAND is newer than the oldest supported kernel headers.
constexpr long kCloneClearSignalHandlers = 1L << 32;
// Linux transfers no more in one call.
constexpr size_t kMaxCopySize = 0x7ffff000;

long get_clone_flags(const Call& call) {
  if (call.number == SYS_fork || call.number == SYS_vfork || call.arguments[0] == 0) return 0;
  // The argument of clone3() begins with the flags.
  return call.number == SYS_clone ? static_cast<uint32_t>(call.arguments[0])
                                  : *reinterpret_cast<long*>(call.arguments[0]);
}

void record_clone(bool is_thread) {
  if (is_thread) return record_thread_start();
  prepare_subprocess_trace();
  mark_future_descendants();
  add_subprocess_dependency();
  record_subprocess_locks();
  const FixedMessage reason("the program started a subprocess");
  if (!is_in_shell_command()) stop_log_for_subprocess(reason);
  require_commit_checkpoint(reason, /*is_repeatable=*/is_in_shell_command());
}

void redirect_clone(const Call& call, greg_t* registers) {
  const long flags = get_clone_flags(call);
  // The child would keep the filter without the SIGSYS handler. Linux before 5.5 refuses this flag
  // too, so posix_spawn() continues with clone().
  if ((flags & kCloneClearSignalHandlers) != 0) {
    registers[REG_RAX] = -EINVAL;
    return;
  }
  const bool is_thread = (flags & CLONE_THREAD) != 0;
  // A checkpoint would clear what record_clone() stores. The return from the trap unblocks the
  // signal in the stub, where no thread is suspended.
  const unsigned long signals = to_signal_bit(kSuspendSignal);
  if (!is_thread) call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &signals, nullptr, sizeof signals);
  if (is_application_code()) record_clone(is_thread);
  if (is_thread) check_thread_flags(flags);
  if (!is_thread) {
    separate_child_address_layout();
    clear_exclusive_mappings();
  }
  registers[REG_RAX] = call.number;
  registers[REG_RIP] =
      static_cast<greg_t>(get_clone_stub(call.number, is_thread, registers[REG_RIP]));
}

long record_or_replay_call(const Call& call) {
  check_named_semaphore();
  const bool is_output = call.treatment == Treatment::output;
  const bool follows_checkpoint = is_output && take_checkpoint_before_output(call);
  if (is_output && log_state.has_dropped_hint)
    disable_replay(FixedMessage("an output follows more queries than one interval can log"));
  if (!is_log_active()) return execute_unrecorded_call(call);
  const RecordingScope scope;
  std::optional<InitialOutputScope> output_scope;
  if (is_output) {
    output_scope.emplace(call);
    check_unlogged_inputs(call, follows_checkpoint);
  }
  skip_optional_hints();
  return is_replaying() ? replay_call(call) : record_call(call);
}

long run_logged_call(const Call& call) {
  if (!is_recorded_thread && call.treatment == Treatment::input) handle_unrecorded_input(call);
  if (!is_recorded_thread && call.number == SYS_getdents64)
    return read_unrecorded_entries(call, execute_unrecorded_call);
  if (!is_recorded_thread) {
    if (const std::optional<long> result = try_run_ordered_output(call)) return *result;
    const long result = execute_unrecorded_call(call);
    if (result == 0) finish_unrecorded_input(call);
    return result;
  }
  reset_wait_count();
  cut_snapshot_before_call(call);
  return record_or_replay_call(call);
}

// sendfile() and copy_file_range() become reads and writes, because the log needs the bytes.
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
  const auto copy_chunk = [&](size_t max_size) {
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
  };
  const size_t size = std::min<size_t>(call.arguments[is_sendfile ? 3 : 4], kMaxCopySize);
  for (size_t copied_size = 0;;) {
    const long result = copy_chunk(std::min(size - copied_size, buffer.size()));
    if (result < 0 && copied_size == 0) return result;
    copied_size += std::max(result, 0L);
    if (result != std::ssize(buffer) || copied_size == size) return static_cast<long>(copied_size);
  }
}

// The library would not see the program read SIGTERM.
long create_signal_descriptor(Call call) {
  unsigned long mask = 0;
  if (call.arguments[1] != 0) {
    mask = *reinterpret_cast<const unsigned long*>(call.arguments[1]) & ~to_signal_bit(SIGTERM);
    call.arguments[1] = reinterpret_cast<long>(&mask);
  }
  return run_unreplayable_call(call);
}

bool is_child_wait(const Call& call) {
  return call.number == SYS_wait4 || call.number == SYS_waitid;
}

bool has_waitable_child() {
  // The kernel may have reaped the last subprocess without a wait.
  if (!has_child_process())
    get_subprocess_tracer().end_idle_tracer(/*are_threads_suspended=*/false);
  siginfo_t info{};
  return call_kernel(SYS_waitid, P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT | __WALL, nullptr) !=
         -ECHILD;
}

long run_application_call(const Call& call) {
  switch (call.treatment) {
    case Treatment::input:
    case Treatment::output:
      if (is_recorded_thread && call.number == SYS_getdents64) {
        return run_listing_call(call, run_logged_call);
      }
      invalidate_local_listing(call);
      return run_logged_call(call);
    case Treatment::hint:
      return call.number == SYS_getrusage || call.number == SYS_times ? run_usage_call(call)
                                                                      : run_hint_call(call);
    case Treatment::memory:
      return run_memory_call(call);
    case Treatment::copy:
      if (is_recorded_thread && is_log_active()) return run_copy(call);
      [[fallthrough]];
    default:
      if (call.number == SYS_wait4 && is_in_shell_command()) return call.execute_call();
      // A replay has no child either.
      if (is_child_wait(call) && !has_waitable_child()) return -ECHILD;
      // popen() and Python create a pipe first.
      if (call.number == SYS_pipe || call.number == SYS_pipe2) {
        stop_log_for_subprocess(FixedMessage("the program called {}", call.name));
      }
      mark_descriptor_used(call.get_descriptor());
      check_host_path(call);
      if (call.number == SYS_signalfd4) return create_signal_descriptor(call);
      return run_unreplayable_call(call);
  }
}

long run_unlisted_call(int number, const SystemCallArguments& arguments) {
  if (number == SYS_futex) return emulate_futex(arguments);
  // The child of system() shares the log's state until its execve().
  if (number == SYS_execve && get_real_process_id() != log_state.process_id) {
    const auto* word = reinterpret_cast<const char* const*>(arguments[1]);
    for (; word != nullptr && *word != nullptr; ++word) {
      for (std::string_view text = *word; !text.empty();)
        adapt_child_address_layout(take_word(text, " \t\n;&|<>()=,'\"`"));
    }
    if (const auto result = execute_on_executable_link(number, arguments, 0)) return *result;
    return invoke_cancellable_call(number, arguments);
  }
  if (is_application_code()) return run_unlogged_call(number, arguments);
  return invoke_cancellable_call(number, arguments);
}

void run_trapped_call(int number, ucontext_t& user_context) {
  greg_t* registers = user_context.uc_mcontext.gregs;
  const SystemCallArguments arguments{registers[REG_RDI], registers[REG_RSI], registers[REG_RDX],
                                      registers[REG_R10], registers[REG_R8],  registers[REG_R9]};
  attach_subprocess();
  const CallDescription* description = find_call_description(number);
  if (description == nullptr) {
    if (is_application_code()) check_host_paths(number, arguments);
    registers[REG_RAX] = run_unlisted_call(number, arguments);
    return;
  }
  const Call call(*description, arguments);
  if (call.treatment == Treatment::clone) {
    redirect_clone(call, registers);
  } else if (call.treatment == Treatment::emulated) {
    registers[REG_RAX] = emulate_call(call, user_context);
  } else if (is_application_code()) {
    if (is_recorded_thread) log_state.is_call_replayed = false;
    track_upcoming_removal(call);
    registers[REG_RAX] = run_application_call(call);
    check_subprocess_paths();
    if (is_child_wait(call))
      get_subprocess_tracer().end_idle_tracer(/*are_threads_suspended=*/false);
    if (registers[REG_RAX] >= 0) {
      track_written_path(call);
      track_snapshot_paths(call, registers[REG_RAX]);
      track_host_dependency(call);
      record_library_identity(call);
      if (call.number == SYS_uname && log_state.is_restored)
        translate_host_name(*reinterpret_cast<utsname*>(call.arguments[0]));
      if (call.number == SYS_chdir || call.number == SYS_fchdir) record_directory_change();
      track_high_descriptors(call, registers[REG_RAX]);
    }
    if (is_recorded_thread && is_child_wait(call)) take_checkpoint_after_subprocess();
    if (is_recorded_thread) release_signals_after_replay();
  } else {
    registers[REG_RAX] = call.execute_call();
  }
}

}  // namespace

void announce_fork() {
  ++log_state.forking_thread_count;
  stop_log_for_subprocess(FixedMessage("the program started a subprocess"));
}

void finish_fork() { --log_state.forking_thread_count; }

bool handle_call_trap(const siginfo_t& info, void* context) {
  if (info.si_errno != kTrapTag || info.si_code != kSeccompSignalCode) return false;
  run_trap_handler(run_trapped_call, info.si_syscall, *static_cast<ucontext_t*>(context));
  return true;
}

}  // namespace tidemark
