#include "restart/files/subprocess_outputs.h"

#include <algorithm>
#include <cstdlib>

#include "common/file_systems.h"
#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/files/host_paths.h"
#include "restart/files/interface.h"
#include "restart/files/local_outputs.h"
#include "restart/image/process_image.h"
#include "restart/log/path_lock.h"
#include "restart/paths/path_classifier.h"
#include "restart/process/interface.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// It has the process ID of the tracer of the job's command.
constexpr const char* kCommandTracerVariable = "TIDEMARK_COMMAND_TRACER";

constinit SubprocessTracer command_tracer;

// A checkpoint has the contents of a redirected standard stream.
bool is_standard_stream(const struct stat& status) {
  return std::ranges::any_of(std::array{STDOUT_FILENO, STDERR_FILENO}, [&](int stream) {
    return get_identity(get_descriptor_status(stream).status) == get_identity(status);
  });
}

std::shared_ptr<OutputCopy> create_copy(const OutputChanges::Change& change) {
  if (!change.contents) return nullptr;
  auto copy = std::make_shared<OutputCopy>();
  const iovec segment{const_cast<std::byte*>(change.contents->data()), change.contents->size()};
  run_with_path_lock([&] {
    copy->reset_contents(change.permissions);
    copy->write_contents({&segment, 1}, segment.iov_len, 0);
  });
  return copy;
}

}  // namespace

OutputChanges collect_subprocess_outputs() {
  OutputChanges result;
  const auto add_change = [&](const PathEntry& entry, PathAccess) {
    const mode_t mode = entry.status.st_mode;
    const bool exists = S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode);
    if (exists && is_standard_stream(entry.status)) return;
    result.changes.push_back(
        {std::string(entry.path), exists, is_host_local_file_system(read_file_system_type(entry))});
  };
  // A new mode makes no file an output, but a copy must have it.
  const auto add_mode_change = [&](const PathEntry& entry, PathAccess access) {
    if (has_local_output(entry.path)) add_change(entry, access);
  };
  const bool is_complete =
      get_traced_changes().take_changes(has_child_process, add_change, add_mode_change);
  if (!is_complete) result.gap_reason = "changes too many paths";
  if (get_subprocess_tracer().has_untraced_subprocess())
    result.gap_reason = "has loaded the library before tdm_init_worker";
  if (const auto violation = get_subprocess_tracer().find_violation())
    result.gap_reason = violation->get_text();
  apply_output_changes(result, /*is_omitted=*/false);
  return result;
}

void add_output_contents(OutputChanges& changes) {
  int64_t remaining_size = int64_t{1} << 20;
  run_with_path_lock([&] {
    for (OutputChanges::Change& change : changes.changes) {
      struct stat status {};
      if (!change.exists || !change.is_host_local || is_scratch_path(change.path) ||
          call_kernel(SYS_lstat, change.path.c_str(), &status) != 0 ||
          status.st_size > remaining_size) {
        continue;
      }
      OutputCopy copy;
      copy.read_file(change.path);
      if (!copy.is_valid()) continue;
      remaining_size -= copy.get_size();
      const auto bytes = std::make_shared<std::vector<std::byte>>(copy.get_bytes());
      change.permissions = status.st_mode & ALLPERMS;
      change.contents = Bytes(bytes, *bytes);
    }
  });
}

void apply_output_changes(const OutputChanges& changes, bool is_omitted) {
  for (const OutputChanges::Change& change : changes.changes) {
    if (change.exists) {
      add_local_output(change.path, {change.is_host_local, is_omitted,
                                     is_omitted ? create_copy(change) : nullptr});
    } else {
      remove_local_outputs(change.path);
    }
  }
  if (!changes.gap_reason.empty()) add_unknown_outputs(changes.gap_reason, is_omitted);
}

void record_uncollected_outputs() {
  if (!get_traced_changes().is_empty())
    add_unknown_outputs("has run during the checkpoint", /*is_on_earlier_host=*/true);
  get_traced_changes().clear_entries();
}

void trace_command() {
  // A sanitizer's functions need the thread-local storage that the tracer lacks.
  if (find_instrumentation()) return;
  get_subprocess_tracer().start_tracer(nullptr, TraceScope::command);
  ::setenv(kCommandTracerVariable,
           FixedMessage("{}", get_subprocess_tracer().get_process_id()).get_text(), 1);
  get_subprocess_tracer().attach_calling_thread();
}

bool is_subprocess_of_rank() { return is_traced_by_rank(); }

void take_command_changes() {
  const char* const tracer_id = std::getenv(kCommandTracerVariable);
  command_tracer.leave_command_trace(tracer_id != nullptr ? parse_integer<int>(tracer_id) : 0);
}

bool has_command_tracer() { return command_tracer.has_started(); }

bool is_command_tracer(int process_id) {
  return process_id > 0 && command_tracer.is_tracer(process_id);
}

void return_command_changes(bool has_open_outputs) {
  if (find_instrumentation()) return;
  collect_subprocess_outputs();
  const std::vector<std::string> paths = list_local_outputs();
  if (paths.empty() && !has_open_outputs) return;
  // The tracer also records the open files, whose streams the C library flushes later.
  command_tracer.attach_calling_thread();
  for (const std::string& path : paths) SubprocessTracer::report_change(path.c_str());
}

void end_command_trace() { command_tracer.end_command_trace(); }

void trace_setup_subprocess() {
  // It also finds a process that is traced already, such as a child.
  if (find_instrumentation()) return;
  get_subprocess_tracer().start_tracer(nullptr);
  get_subprocess_tracer().attach_calling_thread();
}

}  // namespace tidemark
