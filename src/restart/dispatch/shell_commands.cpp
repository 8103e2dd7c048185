#include "restart/dispatch/shell_commands.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "interpose/redirection.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/last_write.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/dispatch/call_log.h"
#include "restart/dispatch/interval_checkpoints.h"
#include "restart/dispatch/live_calls.h"
#include "restart/dispatch/ordered_outputs.h"
#include "restart/dispatch/replayed_calls.h"
#include "restart/files/host_dependency.h"
#include "restart/files/host_paths.h"
#include "restart/files/scratch_directory.h"
#include "restart/files/subprocess_outputs.h"
#include "restart/files/undo_journal.h"
#include "restart/files/unlogged_inputs.h"
#include "restart/log/attachment.h"
#include "restart/log/expected_record.h"
#include "restart/log/hints.h"
#include "restart/log/write_run.h"
#include "restart/signals/deferred_signals.h"
#include "restart/signals/handler_scope.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constinit std::atomic<bool> is_command_running = false;
constinit bool is_setup_traced = false;
constinit bool is_traced_after_setup = false;

// The attachment of a command's record.
struct CommandEffects {
  TreeChanges scratch_changes;
  OutputChanges output_changes;

  TIDEMARK_FIELDS(scratch_changes, output_changes)
};

// A shell exits with 128 plus the number of the signal that has ended its last command.
bool is_ended_by_signal(int status) { return !WIFEXITED(status) || WEXITSTATUS(status) > 128; }

// Returns the offsets, flags and locks of the files that a child inherits, or nothing if a child
// could change an inherited descriptor unnoticed. The node watches the standard streams.
std::optional<std::string> describe_inherited_files() {
  const LibraryScope scope;
  std::string description;
  for (const int descriptor : list_application_descriptors()) {
    if ((call_kernel(SYS_fcntl, descriptor, F_GETFD) & FD_CLOEXEC) != 0) continue;
    const auto [kind, stream, status] = get_descriptor_status(descriptor);
    if (kind == DescriptorKind::device || stream == descriptor) continue;
    if (kind != DescriptorKind::file || status.st_nlink == 0) return std::nullopt;
    for_each_line(FixedMessage("/proc/self/fdinfo/{}", descriptor).get_text(),
                  [&](std::string_view line) { description += line; });
  }
  return description;
}

bool has_child_signal_handler() {
  KernelSignalAction action;
  call_kernel(SYS_rt_sigaction, SIGCHLD, nullptr, &action, sizeof action.mask);
  return action.handler != reinterpret_cast<unsigned long>(SIG_DFL);
}

int record_command(const char* command, CallRecord record) {
  const FixedMessage reason("the program started a subprocess");
  const std::optional<std::string> files = describe_inherited_files();
  if (!files || has_child_signal_handler()) stop_log_for_subprocess(reason);
  check_outputs_restored();
  mark_undo_journal_incomplete(reason);
  const ScratchObserver scratch_observer;
  record.kind = CallRecordKind::intent;
  append_record(record);
  replicate_synced_records();
  log_state.options.begin_shell_command();
  // The command may run without limit, so a signal handler must not wait for it.
  is_deferring_handlers = false;
  unblock_deferred_signals();
  is_command_running = true;
  const int status = std::system(command);  // NOLINT(cert-env33-c,bugprone-command-processor)
  const int saved_errno = errno;
  is_command_running = false;
  is_deferring_handlers = true;
  check_subprocess_paths();
  const LibraryScope scope;
  std::optional<TreeChanges> scratch_changes = scratch_observer.compute_changes();
  if (!log_state.options.end_shell_command() || status < 0 || is_ended_by_signal(status) ||
      has_child_process() || describe_inherited_files() != files || !scratch_changes) {
    stop_log_for_subprocess(reason);
  }
  record.kind = CallRecordKind::call;
  record.result = status;
  CommandEffects effects{std::move(scratch_changes).value_or(TreeChanges()),
                         collect_subprocess_outputs()};
  add_output_contents(effects.output_changes);
  append_record_with_attachment(record, encode_value(effects));
  replicate_synced_records();
  errno = saved_errno;
  return status;
}

int replay_command(const char* command, const CallRecord& expected_record) {
  const CallRecord& record = expect_record(CallRecordKind::call, expected_record.number,
                                           expected_record.checksum, "system()");
  const bool has_ended = record.kind != CallRecordKind::intent;
  if (!has_ended && log_state.is_detached) fail_replay(FixedMessage("system() has no result"));
  log_state.reader.consume_record();
  if (!has_ended) {
    report_repeated_subprocess();
    return record_command(command, expected_record);
  }
  const LibraryScope scope;
  auto effects = decode_attachment<CommandEffects>(record);
  repeat_scratch_changes(std::move(effects.scratch_changes));
  apply_output_changes(effects.output_changes, is_record_omitted());
  return static_cast<int>(record.result);
}

int run_logged_command(const char* command) {
  // The record has the number of the call that returns the status.
  const Call call(*find_call_description(SYS_wait4), {});
  const bool follows_checkpoint = take_checkpoint_before_output(call);
  const RecordingScope scope;
  const InitialOutputScope output_scope(call);
  const CallRecord record{.number = SYS_wait4,
                          .finishes_output = true,
                          .checksum = std::hash<std::string_view>{}(command)};
  require_commit_checkpoint(FixedMessage("the program started a subprocess"),
                            /*is_repeatable=*/true);
  check_unlogged_inputs(call, follows_checkpoint);
  skip_optional_hints();
  write_run.end_run();
  return is_replaying() ? replay_command(command, record) : record_command(command, record);
}

// After the setup, the call filter, if there is one, sees the creation of each process.
void prepare_setup_subprocess() {
  if (!is_setup_traced || !(is_traced_after_setup || is_in_setup())) return;
  const int saved_errno = errno;
  trace_setup_subprocess();
  errno = saved_errno;
}

pid_t wrap_fork() {
  prepare_setup_subprocess();
  return ::fork();
}

// The child would overwrite any frame of this function.
[[gnu::naked]] pid_t wrap_vfork() {
  asm("push %%rax\n"
      "call %P0\n"
      "pop %%rax\n"
      "jmp vfork@PLT"
      :
      : "i"(prepare_setup_subprocess));
}

FILE* wrap_popen(const char* command, const char* mode) {
  prepare_setup_subprocess();
  return ::popen(command, mode);  // NOLINT(cert-env33-c,bugprone-command-processor)
}

template <bool searches_path>
int wrap_spawn(pid_t* process_id, const char* path, const posix_spawn_file_actions_t* actions,
               const posix_spawnattr_t* attributes, char* const* arguments,
               char* const* environment) {
  prepare_setup_subprocess();
  return searches_path
             ? ::posix_spawnp(process_id, path, actions, attributes, arguments, environment)
             : ::posix_spawn(process_id, path, actions, attributes, arguments, environment);
}

// A program that finds the tracer among its children and awaits it calls this too.
pid_t wrap_waitpid(pid_t process_id, int* wait_status, int options) {
  const pid_t result = ::waitpid(process_id, wait_status, options);
  const int saved_errno = errno;
  SubprocessTracer& tracer = get_subprocess_tracer();
  if (is_traced_after_setup || (is_in_setup() && tracer.is_tracer(process_id)))
    tracer.end_idle_tracer(/*are_threads_suspended=*/false);
  if (is_command_tracer(process_id) && is_in_setup()) end_command_trace();
  errno = saved_errno;
  return result;
}

int wrap_system(const char* command) {
  if (command != nullptr) prepare_setup_subprocess();
  if (command == nullptr || !is_application_code() || !is_recorded_thread || !is_log_active() ||
      get_real_process_id() != log_state.process_id) {
    return std::system(command);  // NOLINT(cert-env33-c,bugprone-command-processor)
  }
  const int status = run_logged_command(command);
  take_checkpoint_after_subprocess();
  release_signals_after_replay();
  return status;
}

}  // namespace

void report_repeated_subprocess() {
  log_state.options.report_unverified_result(
      "it runs a subprocess again, which it may have started before the failure");
}

void trace_setup_subprocesses(bool continues_after_setup) {
  is_traced_after_setup = continues_after_setup;
  is_setup_traced = true;
  redirect_functions({{"system", wrap_system},
                      {"fork", wrap_fork},
                      {"vfork", wrap_vfork},
                      {"popen", wrap_popen},
                      {"posix_spawn", wrap_spawn<false>},
                      {"posix_spawnp", wrap_spawn<true>},
                      {"waitpid", wrap_waitpid}});
}

void redirect_system_function() {
  if (log_state.options.begin_shell_command != nullptr && !is_setup_traced)
    redirect_functions({{"system", wrap_system}});
}

bool is_in_shell_command() {
  return is_command_running && !is_recorded_thread && get_real_thread_id() == log_state.process_id;
}

}  // namespace tidemark
