#include "restart/dispatch/shell_commands.h"

#include <fcntl.h>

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
#include "restart/files/host_paths.h"
#include "restart/files/scratch_directory.h"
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
  const std::optional<Bytes> scratch_changes = scratch_observer.encode_changes();
  if (!log_state.options.end_shell_command() || status < 0 || is_ended_by_signal(status) ||
      has_child_process() || describe_inherited_files() != files || !scratch_changes) {
    stop_log_for_subprocess(reason);
  }
  record.kind = CallRecordKind::call;
  record.result = status;
  append_record_with_attachment(record, scratch_changes.value_or(Bytes()));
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
  repeat_scratch_changes(record);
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

int wrap_system(const char* command) {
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

void redirect_system_function() {
  if (log_state.options.begin_shell_command != nullptr)
    redirect_functions({{"system", wrap_system}});
}

bool is_in_shell_command() {
  return is_command_running && !is_recorded_thread && get_real_thread_id() == log_state.process_id;
}

}  // namespace tidemark
