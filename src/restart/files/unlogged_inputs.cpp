#include "restart/files/unlogged_inputs.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>

#include "restart/descriptors/descriptor_table.h"
#include "restart/descriptors/file_location.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/status_calls.h"
#include "restart/files/directory_listings.h"
#include "restart/files/directory_statuses.h"
#include "restart/files/mapped_files.h"
#include "restart/files/path_changes.h"
#include "restart/files/scratch_directory.h"
#include "restart/log/hints.h"
#include "restart/log/write_run.h"
#include "restart/paths/revalidation.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr size_t kMaxFileCount = 8192;
constexpr int64_t kMaxHashedSize = int64_t{64} << 20;
// The log may get such a copy in each interval.
constexpr int64_t kMaxChangedInputSize = int64_t{16} << 20;
// File systems round timestamps, so a file that is younger can change and keep its status.
constexpr int64_t kTimestampResolutionSeconds = 2;
// Timestamps with a fraction advance with the kernel's tick, which is at most half of this.
constexpr timespec kFineTimestampResolution{0, 20'000'000};

struct InputFile {
  std::atomic<bool> has_path = false;
  size_t path_hash = 0;
  // The greatest since the last commit checkpoint.
  std::atomic<InputAccess> access = InputAccess::saved_mapping;
  // The last output was its removal or change, at `removal_status`.
  std::atomic<bool> is_removed = false;
  FileStatus removal_status;
  // See record_copied_mapping().
  bool is_copied = false;
  bool is_logged = false;
  InputAccess logged_access = InputAccess::saved_mapping;
  FileStatus logged_status;
  // A replay on another host accepts a copy, so it cannot see that the status has changed.
  bool accepts_copy = false;
  // A record demands `logged_status` without any substitute.
  bool is_status_required = false;
  ListingVersion listing;
  // A cache for the next file at this index, which usually is the same one.
  FileStatus hashed_status;
  std::optional<uint64_t> contents_hash;
  FixedMessage path;
};

// The data of a hint with kInputFileNumber or kChangedInputNumber. The members after `path` are the
// substitutes for an equal `status`.
struct LoggedFile {
  FileStatus status;
  FixedMessage path;
  // Its entries are inputs of their own, and so are its listing and its status.
  std::optional<DirectoryIdentity> directory;
  // Of that directory. The result of access() depends on them.
  uint32_t permissions = 0;
  // The program reads only what the checkpoint has.
  bool is_in_checkpoint = false;
  // For a constant input on the disk of `host_id`, of which another host may have a copy.
  std::optional<uint64_t> contents_hash;
  uint64_t host_id = 0;
};

// Closing any other kind of descriptor would release the program's record locks.
class PathHandle {
 public:
  explicit PathHandle(const char* path) {
    revalidate_path(AT_FDCWD, path);
    descriptor_ = static_cast<int>(call_kernel(SYS_open, path, O_PATH | O_CLOEXEC));
  }
  PathHandle(const PathHandle&) = delete;
  PathHandle& operator=(const PathHandle&) = delete;
  ~PathHandle() { call_kernel(SYS_close, descriptor_); }

  int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

// No change after the last checkpoint has an earlier timestamp.
constinit int64_t checkpoint_time_ns = 0;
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
  const size_t hash = std::hash<std::string_view>()(path);
  const auto file = std::ranges::find_if(files, [&](const InputFile& input) {
    return input.has_path && input.path_hash == hash && input.path.get_text() == path;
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
  InputFile& file = input_files[index];
  if (file.path.get_text() != path) file.hashed_status = {};
  file.path = FixedMessage("{}", path);
  file.path_hash = std::hash<std::string_view>()(path);
  file.has_path = true;
  return &file;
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
  if (has_old_timestamp(status)) return true;
  if (status.change_nanoseconds == 0) return false;
  timespec time = kFineTimestampResolution;
  while (call_kernel(SYS_nanosleep, &time, &time) == -EINTR) continue;
  return read_file_status(path) == status;
}

void append_file_record(uint16_t number, LoggedFile logged, uint64_t contents_record_size = 0) {
  // The output must wait for this record.
  write_run.end_run();
  const iovec data{&logged, sizeof logged};
  append_record({.number = number,
                 .kind = CallRecordKind::hint,
                 .data_size = data.iov_len,
                 .result = static_cast<int64_t>(contents_record_size)},
                {&data, 1});
}

LoggedFile decode_file_record(const CallRecord& record) {
  LoggedFile logged;
  std::memcpy(&logged, record.get_data(), std::min(sizeof logged, record.data_size));
  return logged;
}

void add_substitutes(InputFile& file, LoggedFile& logged) {
  const PathHandle handle(file.path.get_text());
  const FileLocation location = locate_file(handle.get_descriptor());
  if (logged.status.inode != 0 && location.inode == 0) logged.directory = location.directory;
  logged.permissions = location.permissions;
  file.logged_access = file.access;
  if (file.logged_access == InputAccess::saved_mapping) {
    logged.is_in_checkpoint = logged.status.get_change_time_ns() < checkpoint_time_ns;
  } else if (location.host_id != 0 && location.is_unchanged_input &&
             location.size <= kMaxHashedSize) {
    if (std::exchange(file.hashed_status, logged.status) != logged.status) {
      file.contents_hash = hash_file_range(handle.get_descriptor(), 0, location.size);
    }
    logged.contents_hash = file.contents_hash;
    logged.host_id = location.host_id;
  }
}

bool has_substitute(const LoggedFile& logged, const FileStatus& status) {
  const InputFile* const file = find_input_file(logged.path.get_text());
  if (logged.is_in_checkpoint && file != nullptr && file->is_copied) return true;
  if (status.inode == 0) return false;
  const PathHandle handle(logged.path.get_text());
  const FileLocation location = locate_file(handle.get_descriptor());
  if (location.inode == 0) {
    return logged.directory && logged.permissions == location.permissions &&
           is_same_directory(*logged.directory, location.directory);
  }
  return logged.contents_hash && logged.host_id != get_host_id() &&
         status.size == logged.status.size &&
         hash_file_range(handle.get_descriptor(), 0, status.size) == logged.contents_hash;
}

void log_file_status(InputFile& file) {
  LoggedFile logged{read_file_status(file.path.get_text()), file.path};
  // The removal may have failed.
  if (file.is_removed.exchange(false) && logged.status != file.removal_status) {
    file.has_path = false;
    return;
  }
  add_substitutes(file, logged);
  if (!logged.directory && !wait_for_next_timestamp(file.path.get_text(), logged.status)) {
    unverifiable_input.set_reason(
        FixedMessage("the program read the new file {} through a mapping or on a second thread",
                     file.path.get_text()));
  }
  append_file_record(kInputFileNumber, logged);
  file.is_logged = true;
  file.logged_status = logged.status;
  file.accepts_copy = logged.is_in_checkpoint || logged.contents_hash;
  file.is_status_required = false;
}

// Precedes a change of `file`. Returns whether a replay can serve its mappings from a logged copy,
// which would not show that change.
bool log_changed_contents(const InputFile& file) {
  const char* const path = file.path.get_text();
  const FileStatus status = file.logged_status;
  if (!is_mapped_input(path) || status.size > kMaxChangedInputSize || may_be_mapped(path))
    return false;
  std::vector<std::byte> contents;
  if (read_bytes(PathHandle(path).get_descriptor(), 0, status.size, contents) < 0 ||
      read_file_status(path) != status) {
    return false;
  }
  append_file_record(kChangedInputNumber, {status, file.path}, log_file_contents(contents));
  record_input_removal(path, status);
  return true;
}

void log_input_files(const Call& output) {
  const uint64_t changed_inode = find_changed_inode(output);
  // The command of system() may change any file.
  const bool is_command = output.treatment != Treatment::output;
  for (InputFile& file : get_input_files()) {
    if (file.has_path && (!file.is_logged || file.logged_access != file.access))
      log_file_status(file);
    if (!file.has_path || !file.is_logged) continue;
    if (file.access == InputAccess::listing && !log_directory_listing(file.path, file.listing)) {
      unverifiable_input.set_reason(FixedMessage(
          "a second thread listed {}, whose versions exceed the log", file.path.get_text()));
    }
    if (file.is_status_required) continue;
    const bool is_changed = changed_inode != 0 && changed_inode == file.logged_status.inode;
    const bool is_copy_stale =
        file.accepts_copy && read_file_status(file.path.get_text()) != file.logged_status;
    if (is_command || is_copy_stale || (is_changed && !log_changed_contents(file))) {
      append_file_record(kInputFileNumber, {file.logged_status, file.path});
      file.is_status_required = true;
    }
  }
}

void check_live_output(const Call& output) {
  if ((input_file_count == 0 && !unverifiable_input.is_set()) ||
      get_descriptor_status(output.get_descriptor()).kind == DescriptorKind::device) {
    return;
  }
  log_directory_statuses();
  log_input_files(output);
  if (!unverifiable_input.is_set()) return;
  stop_log(FixedMessage("{}, and then called {} before its next commit",
                        unverifiable_input.get_text(), output.name));
}

void verify_file_statuses() {
  for (const CallRecord* record = nullptr;
       (record = log_state.reader.peek_record()) != nullptr && record->kind == CallRecordKind::hint;
       log_state.reader.consume_record()) {
    if (record->number == kDirectoryStatusNumber) write_run.end_run();
    if (record->number == kDirectoryListingNumber) {
      write_run.end_run();
      verify_directory_listing(*record);
    }
    if (record->number != kInputFileNumber && record->number != kChangedInputNumber) continue;
    const LoggedFile logged = decode_file_record(*record);
    write_run.end_run();
    if (record->number == kChangedInputNumber) {
      record_input_removal(logged.path.get_text(), logged.status);
      continue;
    }
    const FileStatus status = read_file_status(logged.path.get_text());
    if (status == logged.status || has_substitute(logged, status)) continue;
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

uint64_t find_changed_inode(const Call& output) {
  struct stat status {};
  if (output.effect == Effect::write || output.effect == Effect::resize) {
    call_kernel(SYS_fstat, output.get_descriptor(), &status);
  } else if ((output.get_open_flags() & O_TRUNC) != 0 || output.number == SYS_truncate ||
             !resolve_rename_target(output).empty()) {
    call_kernel(SYS_newfstatat, output.get_directory(), output.get_path(), &status, 0);
  }
  return S_ISREG(status.st_mode) ? status.st_ino : 0;
}

bool may_be_mapped(std::string_view path) {
  // The kernel escapes a line feed.
  bool is_mapped = path.find('\n') != std::string_view::npos;
  for_each_line("/proc/self/maps", [&](std::string_view line) {
    is_mapped |= line.find(path) != std::string_view::npos;
  });
  return is_mapped;
}

FileStatus read_file_status(const char* path) {
  struct stat status {};
  const bool has_contents =
      call_kernel(SYS_fstat, PathHandle(path).get_descriptor(), &status) == 0 &&
      (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode));
  if (!has_contents) return {};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

bool has_old_timestamp(const FileStatus& status) {
  timespec time{};
  call_kernel(SYS_clock_gettime, CLOCK_REALTIME, &time);
  return time.tv_sec - status.change_seconds > kTimestampResolutionSeconds;
}

void track_unlogged_input(const FixedMessage& reason, const char* path, InputAccess access) {
  require_commit_checkpoint(reason);
  const std::string_view text = path != nullptr ? path : "";
  // No output changes these, and their timestamps mean nothing.
  if (text.starts_with("/proc/") || text.starts_with("/sys/")) return;
  if (is_scratch_file(text)) return;
  InputFile* const file = add_input_file(text);
  if (file == nullptr) {
    unverifiable_input.set_reason(reason);
    return;
  }
  file->is_removed = false;
  InputAccess previous_access = file->access;
  while (previous_access < access && !file->access.compare_exchange_weak(previous_access, access))
    continue;
}

void handle_unrecorded_input(const Call& call) {
  const FixedMessage reason("a second thread or a signal handler called {}", call.name);
  const bool has_file = *call.get_path() != '\0' ||
                        get_descriptor_status(call.get_descriptor()).kind == DescriptorKind::file;
  if (!has_file || call.effect == Effect::close) return require_commit_checkpoint(reason);
  // The log has listings only in the format of getdents64().
  if (call.number == SYS_getdents) return track_unlogged_input(reason);
  track_unlogged_input(reason, get_absolute_path(call).get_text(),
                       call.number == SYS_getdents64 ? InputAccess::listing : InputAccess::path);
}

void finish_unrecorded_input(const Call& call) {
  if (!is_status_call(call) || !S_ISDIR(read_call_status(call).st_mode)) return;
  const InputFile* const file = find_input_file(get_absolute_path(call).get_text());
  if (file != nullptr && !track_directory_status(call, file->path.get_text())) {
    unverifiable_input.set_reason(FixedMessage(
        "a second thread or a signal handler examined {}, whose status the log cannot take",
        file->path.get_text()));
  }
}

void check_unlogged_inputs(const Call& output, bool follows_checkpoint) {
  if (log_state.is_detached) return;
  if (!follows_checkpoint) is_replaying() ? verify_file_statuses() : check_live_output(output);
  count_output();
}

void check_changed_inputs(const Call& output) {
  if (input_file_count == 0 || log_state.has_new_event) return;
  const uint64_t changed_inode = find_changed_inode(output);
  for (const InputFile& file : get_input_files()) {
    if (!file.has_path) continue;
    const FileStatus status = read_file_status(file.path.get_text());
    if (status.get_change_time_ns() >= checkpoint_time_ns ||
        (changed_inode != 0 && changed_inode == status.inode)) {
      return require_commit_checkpoint(
          FixedMessage("the program has mapped {}", file.path.get_text()));
    }
  }
}

bool has_input_files() { return input_file_count != 0; }

bool is_mapped_input(std::string_view path) {
  const InputFile* const file = find_input_file(path);
  return file != nullptr && file->access <= InputAccess::new_mapping;
}

void record_input_removal(std::string_view path, const FileStatus& status) {
  if (InputFile* const file = find_input_file(path)) {
    file->is_removed = true;
    file->removal_status = status;
    file->is_logged = false;
  }
}

void record_copied_mapping(std::string_view path) {
  if (InputFile* const file = find_input_file(path)) file->is_copied = true;
}

void set_removed_inputs(std::vector<RemovedInput> inputs) {
  for (const CallRecord* record : log_state.reader.list_hints(kChangedInputNumber)) {
    const LoggedFile logged = decode_file_record(*record);
    inputs.push_back({record, logged.path.get_text(), logged.status,
                      log_state.reader.list_preceding_records(*record, record->result)});
  }
  std::ranges::sort(inputs, {}, &RemovedInput::record);
  delete std::exchange(removed_inputs, new auto(std::move(inputs)));
}

const ContentsRecords* find_removed_contents(std::string_view path) {
  const RemovedInput* const removal = find_next_removal(path);
  // The last intent may not have executed.
  return removal != nullptr && read_file_status(removal->path.c_str()) != removal->status
             ? &removal->contents
             : nullptr;
}

void clear_logged_statuses() {
  for (InputFile& file : get_input_files()) {
    file.is_logged = false;
    file.listing = {};
  }
  reset_listing_limit();
  clear_directory_statuses();
  checkpoint_time_ns = read_file_clock_ns();
}

void clear_unlogged_inputs() {
  for (InputFile& file : get_input_files()) {
    file.has_path = file.is_copied = file.is_removed = file.is_logged = false;
    file.access = InputAccess::saved_mapping;
    file.listing = {};
  }
  input_file_count = 0;
  unverifiable_input.clear_reason();
}

}  // namespace tidemark
