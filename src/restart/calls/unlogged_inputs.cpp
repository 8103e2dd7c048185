#include "restart/calls/unlogged_inputs.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "restart/calls/descriptor_table.h"
#include "restart/calls/hints.h"
#include "restart/calls/write_run.h"

namespace tidemark {
namespace {

constexpr size_t kMaxFileCount = 256;
// File systems round timestamps, so a file that is younger can change and keep its status.
constexpr int64_t kTimestampResolutionSeconds = 2;
// Timestamps with a fraction advance with the kernel's tick, which is at most half of this.
constexpr timespec kFineTimestampResolution{0, 20'000'000};

struct InputFile {
  std::atomic<bool> has_path = false;
  std::atomic<bool> is_read_by_path = false;
  // The last output was its removal, at `removal_status`.
  std::atomic<bool> is_removed = false;
  FileStatus removal_status;
  bool is_logged = false;
  FixedMessage path;
};

// The data of a hint with kInputFileNumber.
struct LoggedFile {
  FileStatus status;
  FixedMessage path;
};

constinit std::array<InputFile, kMaxFileCount> input_files;
constinit std::atomic<size_t> input_file_count = 0;
constinit FirstReason unverifiable_input;
// Never destroyed: exit handlers make system calls too.
constinit const std::vector<RemovedInput>* removed_inputs = nullptr;

std::span<InputFile> get_input_files() {
  return std::span(input_files).first(std::min(input_file_count.load(), kMaxFileCount));
}

InputFile* find_input_file(std::string_view path) {
  const auto files = get_input_files();
  const auto file = std::ranges::find_if(files, [&](const InputFile& input) {
    return input.has_path && input.path.get_text() == path;
  });
  return file != files.end() ? &*file : nullptr;
}

// Returns null if the file cannot be added.
InputFile* add_input_file(std::string_view path) {
  if (InputFile* const file = find_input_file(path)) return file;
  // A path of the maximum size may have been truncated.
  if (!path.starts_with('/') || path.size() + 1 >= sizeof(FixedMessage)) return nullptr;
  const size_t index = input_file_count++;
  if (index >= kMaxFileCount) return nullptr;
  input_files[index].path = FixedMessage("{}", path);
  input_files[index].has_path = true;
  return &input_files[index];
}

void note_input_file(const FixedMessage& reason, const char* path, bool is_read_by_path) {
  note_unreproducible_event(reason);
  const std::string_view text = path != nullptr ? path : "";
  // No output changes these, and their timestamps mean nothing.
  if (text.starts_with("/proc/") || text.starts_with("/sys/")) return;
  InputFile* const file = add_input_file(text);
  if (file == nullptr) {
    unverifiable_input.set_reason(reason);
    return;
  }
  file->is_removed = false;
  if (is_read_by_path) file->is_read_by_path = true;
}

const RemovedInput* find_next_removal(std::string_view path) {
  const CallRecord* const next_record = log_state.reader.peek_record();
  if (next_record == nullptr) return nullptr;
  const auto input = std::ranges::find_if(*removed_inputs, [&](const RemovedInput& removed) {
    return removed.record >= next_record && removed.path == path;
  });
  return input != removed_inputs->end() ? &*input : nullptr;
}

// Returns whether every later change of the file will change `status`.
bool wait_for_next_timestamp(const char* path, const FileStatus& status) {
  timespec time{};
  call_kernel(SYS_clock_gettime, CLOCK_REALTIME, &time);
  if (time.tv_sec - status.change_seconds > kTimestampResolutionSeconds) return true;
  if (status.change_nanoseconds == 0) return false;
  time = kFineTimestampResolution;
  while (call_kernel(SYS_nanosleep, &time, &time) == -EINTR) continue;
  return read_file_status(path) == status;
}

void log_file_status(InputFile& file) {
  LoggedFile logged{read_file_status(file.path.get_text()), file.path};
  // The removal may have failed.
  if (file.is_removed.exchange(false) && logged.status != file.removal_status) {
    file.has_path = false;
    return;
  }
  if (!wait_for_next_timestamp(file.path.get_text(), logged.status)) {
    unverifiable_input.set_reason(
        FixedMessage("the program read the new file {} through a mapping or on a second thread",
                     file.path.get_text()));
  }
  // The output must wait for this record.
  end_write_run();
  const iovec data{&logged, sizeof logged};
  append_record(
      {.number = kInputFileNumber, .kind = CallRecordKind::hint, .data_size = data.iov_len},
      {&data, 1});
  file.is_logged = true;
}

void verify_file_statuses() {
  for (const CallRecord* record = nullptr;
       (record = log_state.reader.peek_record()) != nullptr && record->kind == CallRecordKind::hint;
       log_state.reader.consume_record()) {
    if (record->number != kInputFileNumber || record->data_size != sizeof(LoggedFile)) continue;
    LoggedFile logged;
    std::memcpy(&logged, record->get_data(), sizeof logged);
    end_write_run();
    if (read_file_status(logged.path.get_text()) == logged.status) continue;
    const RemovedInput* const removal = find_next_removal(logged.path.get_text());
    if (removal != nullptr && removal->status == logged.status) continue;
    fail_replay(
        FixedMessage("{} has changed since the program read it through a mapping or on a "
                     "second thread, after its last commit",
                     logged.path.get_text()));
  }
}

FixedMessage get_absolute_path(const Call& call) {
  const std::string_view path = call.get_path();
  if (path.starts_with('/')) return FixedMessage("{}", path);
  const int descriptor = path.empty() ? call.get_descriptor() : call.get_directory();
  std::array<char, sizeof(FixedMessage)> directory{};
  if (descriptor == AT_FDCWD) call_kernel(SYS_getcwd, directory.data(), directory.size());
  const FixedMessage base = descriptor == AT_FDCWD ? FixedMessage("{}", directory.data())
                                                   : get_descriptor_path(descriptor);
  if (path.empty() || *base.get_text() != '/') return base;
  return FixedMessage("{}/{}", base.get_text(), path);
}

}  // namespace

FileStatus read_file_status(const char* path) {
  // Unlike stat(), open() makes NFS revalidate its cached attributes.
  const long descriptor = call_kernel(SYS_openat, AT_FDCWD, path, O_PATH | O_CLOEXEC);
  struct stat status {};
  const bool has_contents = call_kernel(SYS_fstat, descriptor, &status) == 0 &&
                            (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode));
  call_kernel(SYS_close, descriptor);
  if (!has_contents) return {};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

void note_unlogged_input(const FixedMessage& reason, const char* path) {
  note_input_file(reason, path, /*is_read_by_path=*/true);
}

void note_mapped_input(const FixedMessage& reason, const char* path) {
  note_input_file(reason, path, /*is_read_by_path=*/false);
}

void note_unrecorded_input(const Call& call) {
  const FixedMessage reason("a second thread or a signal handler called {}", call.name);
  const bool has_file = *call.get_path() != '\0' ||
                        get_descriptor_status(call.get_descriptor()).kind == DescriptorKind::file;
  if (!has_file || call.effect == Effect::close) return note_unreproducible_event(reason);
  note_unlogged_input(reason, get_absolute_path(call).get_text());
}

void check_unlogged_inputs(const Call& output) {
  if (log_state.is_detached) return;
  if (is_replaying()) return verify_file_statuses();
  if ((input_file_count == 0 && !unverifiable_input.is_set()) ||
      get_descriptor_status(output.get_descriptor()).kind == DescriptorKind::device) {
    return;
  }
  for (InputFile& file : get_input_files()) {
    if (file.has_path && !file.is_logged) log_file_status(file);
  }
  if (!unverifiable_input.is_set()) return;
  note_unreplayable_operation(FixedMessage("{}, and then called {} before its next commit",
                                           unverifiable_input.get_text(), output.name));
}

bool has_input_files() { return input_file_count != 0; }

bool is_mapped_input(std::string_view path) {
  const InputFile* const file = find_input_file(path);
  return file != nullptr && !file->is_read_by_path;
}

void note_input_removal(std::string_view path, const FileStatus& status) {
  if (InputFile* const file = find_input_file(path)) {
    file->is_removed = true;
    file->removal_status = status;
    file->is_logged = false;
  }
}

void set_removed_inputs(std::vector<RemovedInput> inputs) {
  delete std::exchange(removed_inputs, new auto(std::move(inputs)));
}

const ContentsRecords* find_removed_contents(std::string_view path) {
  const RemovedInput* const removal = find_next_removal(path);
  // The last intent may not have executed.
  return removal != nullptr && read_file_status(removal->path.c_str()) != removal->status
             ? &removal->contents
             : nullptr;
}

void forget_logged_statuses() {
  for (InputFile& file : get_input_files()) file.is_logged = false;
}

void clear_unlogged_inputs() {
  for (InputFile& file : get_input_files()) {
    file.has_path = file.is_read_by_path = file.is_removed = file.is_logged = false;
  }
  input_file_count = 0;
  unverifiable_input.clear_reason();
}

}  // namespace tidemark
