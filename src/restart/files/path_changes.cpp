#include "restart/files/path_changes.h"

#include <fcntl.h>

#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/saved_descriptors.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/files/local_outputs.h"
#include "restart/files/saved_mappings.h"
#include "restart/log/attachment.h"
#include "restart/process/translated_calls.h"

namespace tidemark {
namespace {

constinit uint64_t interval_number = 1;
constinit bool has_stale_path = false;

struct PathAttachment {
  // Both are empty for unlink(), and the target is for rmdir().
  std::string source;
  std::string target;
  // Those of the one file that loses its last name or gets its first, in their state afterwards.
  std::vector<SavedDescriptor> descriptors;
  // For Effect::remove_path: the file that has the call's path before it.
  FileLocation removed_file;
  // Not empty if the program has mapped the file that loses its last name, since its last commit.
  std::string mapped_path;
  FileStatus mapped_status;
  // Of the records with kFileContentsNumber, which directly precede this one.
  uint64_t contents_record_size = 0;

  TIDEMARK_FIELDS(source, target, descriptors, removed_file, mapped_path, mapped_status,
                  contents_record_size)
};

struct RelativePath {
  int directory = AT_FDCWD;
  const char* path = nullptr;
};

bool is_rename_call(const Call& call) {
  return call.number == SYS_rename || call.number == SYS_renameat || call.number == SYS_renameat2;
}

// `index` is 0 for the source of a rename or link, and 1 for the target.
RelativePath get_path_argument(const Call& call, size_t index) {
  if (call.number == SYS_rename || call.number == SYS_link) {
    return {AT_FDCWD, reinterpret_cast<const char*>(call.arguments[index])};
  }
  return {static_cast<int>(call.arguments[2 * index]),
          reinterpret_cast<const char*>(call.arguments[2 * index + 1])};
}

// The path need not exist, and its last component is not followed.
std::string resolve_path(const RelativePath& relative_path) {
  std::string_view path = relative_path.path != nullptr ? relative_path.path : "";
  path = path.substr(0, path.find_last_not_of('/') + 1);
  std::string suffix;
  std::string parent;
  do {
    const size_t name_index = path.rfind('/') + 1;
    const std::string_view name = path.substr(name_index);
    if (name != ".") suffix = fmt::format("/{}{}", name, suffix);
    path = path.substr(0, name_index);
    parent = resolve_directory(relative_path.directory, fmt::format("{}.", path).c_str());
    path = path.substr(0, path.find_last_not_of('/') + 1);
  } while (parent.empty() && !path.empty());
  return parent == "/" ? suffix : parent + suffix;
}

// It is zero for a path that does not exist.
struct stat read_path_status(const RelativePath& path, int flags = AT_SYMLINK_NOFOLLOW) {
  struct stat status {};
  call_kernel(SYS_newfstatat, path.directory, path.path, &status, flags);
  return status;
}

FileLocation locate_entry(int directory, const char* path) {
  const long handle = call_kernel(SYS_openat, directory, path, O_PATH | O_NOFOLLOW | O_CLOEXEC);
  if (handle < 0) return {};
  FileLocation location = locate_file(static_cast<int>(handle));
  call_kernel(SYS_close, handle);
  return location;
}

// is_same_file() accepts any file for a directory, which has no `inode`.
bool is_same_entry(const FileLocation& expected, const FileLocation& present) {
  return !present.path.empty() && (expected.inode == 0) == (present.inode == 0) &&
         is_same_file(expected, present);
}

std::vector<int> list_descriptors_of_file(const struct stat& status) {
  std::vector<int> descriptors;
  if (!S_ISREG(status.st_mode)) return descriptors;
  for (int descriptor = 0; descriptor < kFirstLibraryDescriptor; ++descriptor) {
    // Another thread may have closed the descriptor.
    if (get_descriptor_state(descriptor).identity == get_identity(status) &&
        get_identity(get_descriptor_status(descriptor).status) == get_identity(status)) {
      descriptors.push_back(descriptor);
    }
  }
  return descriptors;
}

std::vector<SavedDescriptor> describe_removed_file(const struct stat& status) {
  const std::vector<int> descriptors = list_descriptors_of_file(status);
  if (descriptors.empty()) return {};
  std::vector<SavedDescriptor> saved_descriptors = describe_descriptors(descriptors);
  std::vector<SavedDescriptor*> pointers;
  // No other rank can rely on a file that was created since the last commit.
  bool may_be_shared = true;
  for (SavedDescriptor& saved : saved_descriptors) {
    pointers.push_back(&saved);
    may_be_shared &= get_descriptor_state(saved.descriptor).creation_interval != interval_number;
  }
  for (const int descriptor : descriptors) {
    if (!may_be_shared && status.st_nlink == 1)
      get_descriptor_state(descriptor).was_reachable = false;
  }
  if (status.st_nlink == 1 && status.st_size <= kMaxSavedContentsSize &&
      !save_unlinked_file(pointers, may_be_shared)) {
    return saved_descriptors;
  }
  for (const int descriptor : descriptors) get_descriptor_state(descriptor).is_path_stale = true;
  has_stale_path = true;
  return {};
}

// Returns why a replay could not serve the mappings of `path` from a copy after its removal.
// Otherwise the log gets the contents, unless attachment.descriptors has them.
std::optional<std::string> log_mapped_file(const std::string& path, const struct stat& status,
                                           PathAttachment& attachment) {
  if (status.st_nlink != 1 || status.st_size > kMaxSavedContentsSize) {
    return fmt::format("it has {} names and {} bytes", status.st_nlink, status.st_size);
  }
  if (auto reason = find_mapping_writer(path)) return reason;
  attachment.mapped_status = read_file_status(path.c_str());
  if (attachment.descriptors.empty()) {
    // Closing any other kind of descriptor would release the program's record locks.
    const long handle = call_kernel(SYS_open, path.c_str(), O_PATH | O_CLOEXEC);
    std::vector<std::byte> contents;
    read_bytes(static_cast<int>(handle), 0, status.st_size, contents);
    call_kernel(SYS_close, handle);
    if (std::ssize(contents) != status.st_size) return "it cannot be read";
    attachment.contents_record_size = log_file_contents(contents);
  }
  attachment.mapped_path = path;
  record_input_removal(path, attachment.mapped_status);
  return std::nullopt;
}

void describe_removal(const RelativePath& relative_path, const struct stat& status,
                      PathAttachment& attachment) {
  // A replay removes the rebuilt file, which its descriptors and mappings keep.
  if (scratch_root != nullptr && is_scratch_path(resolve_path(relative_path))) return;
  attachment.descriptors = describe_removed_file(status);
  if (!S_ISREG(status.st_mode) || !has_input_files()) return;
  const std::string path = resolve_path(relative_path);
  if (!is_mapped_input(path)) return;
  if (const auto reason = log_mapped_file(path, status, attachment)) {
    disable_replay(FixedMessage("the program removed the mapped file {}, and {}", path, *reason));
  }
}

void restore_file_contents(int descriptor, const CallRecord& call_record, size_t record_size) {
  // `descriptor` may be read-only.
  const auto writer = static_cast<int>(open_new_description(descriptor, O_WRONLY | O_CLOEXEC));
  const long result = write_logged_contents(
      writer, log_state.reader.list_preceding_records(call_record, record_size));
  if (result < 0) {
    fail_replay(FixedMessage("the unlinked file {} cannot be restored on this host: {}",
                             get_descriptor_path(descriptor).get_text(),
                             std::strerror(static_cast<int>(writer < 0 ? -writer : -result))));
  }
  call_kernel(SYS_close, writer);
}

// For a file of O_TMPFILE.
std::vector<SavedDescriptor> describe_linked_file(const Call& call, const std::string& target) {
  if (call.number != SYS_linkat) return {};
  const struct stat status = read_path_status(get_path_argument(call, 0), AT_EMPTY_PATH);
  if (status.st_nlink != 0) return {};
  std::vector<SavedDescriptor> descriptors = describe_descriptors(list_descriptors_of_file(status));
  for (SavedDescriptor& saved : descriptors) {
    saved.location.path = target;
    get_descriptor_state(saved.descriptor).was_reachable = true;
  }
  return descriptors;
}

}  // namespace

std::string resolve_directory(int directory, const char* path) {
  const long handle = call_kernel(SYS_openat, directory, path, O_PATH | O_CLOEXEC);
  if (handle < 0) return {};
  std::string result = read_descriptor_path(static_cast<int>(handle));
  call_kernel(SYS_close, handle);
  return result;
}

std::string resolve_call_path(const Call& call) {
  return resolve_path({call.get_directory(), call.get_path()});
}

std::string resolve_rename_target(const Call& call) {
  return is_rename_call(call) ? resolve_path(get_path_argument(call, 1)) : "";
}

int find_rebuilt_descriptor(const Call& call) {
  const std::string_view path = call.get_path();
  if (!path.starts_with("/proc/") && !path.starts_with("/dev/")) return -1;
  PathBuffer buffer;
  const struct stat status =
      read_path_status({AT_FDCWD, translate_proc_path(call.get_path(), buffer)}, 0);
  for (const int descriptor : list_descriptors_of_file(status)) {
    if (get_descriptor_state(descriptor).is_rebuilt) return descriptor;
  }
  return -1;
}

void record_opened_file(const Call& call, const CallRecord& record) {
  if ((call.get_open_flags() & O_CREAT) == 0 || record.did_path_exist) return;
  get_descriptor_state(static_cast<int>(record.result)).creation_interval = interval_number;
}

Bytes describe_path_call(const Call& call) {
  const bool is_link = call.number == SYS_link || call.number == SYS_linkat;
  const bool is_rename = is_rename_call(call);
  PathAttachment attachment;
  if (is_link || is_rename) {
    attachment.source = resolve_path(get_path_argument(call, 0));
    attachment.target = resolve_path(get_path_argument(call, 1));
  }
  if (is_link) {
    attachment.descriptors = describe_linked_file(call, attachment.target);
  } else if (is_rename) {
    const struct stat target = read_path_status(get_path_argument(call, 1));
    if (get_identity(target) != get_identity(read_path_status(get_path_argument(call, 0)))) {
      describe_removal(get_path_argument(call, 1), target, attachment);
    }
  } else if (call.effect == Effect::remove_path) {
    const struct stat status = read_path_status({call.get_directory(), call.get_path()});
    if (S_ISDIR(status.st_mode)) attachment.source = resolve_call_path(call);
    describe_removal({call.get_directory(), call.get_path()}, status, attachment);
  }
  if (!attachment.descriptors.empty() && attachment.descriptors.front().contents) {
    const Bytes contents = *std::exchange(attachment.descriptors.front().contents, Bytes());
    attachment.contents_record_size = log_file_contents(contents.get_view());
  }
  if (call.effect == Effect::remove_path) {
    attachment.removed_file = locate_entry(call.get_directory(), call.get_path());
    // The file may be on an earlier host.
    if (attachment.removed_file.path.empty())
      attachment.removed_file.path = resolve_call_path(call);
  }
  return is_link || call.effect == Effect::remove_path ? encode_value(attachment) : Bytes();
}

bool is_source_superseded(const Call& call, const CallRecord& intent) {
  const auto attachment = decode_attachment<PathAttachment>(intent);
  const FileLocation& removed_file = attachment.removed_file;
  if (is_same_entry(removed_file, locate_entry(call.get_directory(), call.get_path())))
    return false;
  // An unlink() that has not executed may count as one before the replacement.
  const bool has_taken_effect =
      attachment.target.empty()
          ? removed_file.mount_id == 0 && !is_on_other_host(removed_file)
          : is_same_entry(removed_file, locate_entry(AT_FDCWD, attachment.target.c_str()));
  if (has_taken_effect) return true;
  fail_replay(FixedMessage(
      "it failed inside {} of {}, which is now another file, so that call may have taken effect",
      call.name, removed_file.path));
}

void finish_interval_paths() {
  ++interval_number;
  if (!std::exchange(has_stale_path, false)) return;
  for (int descriptor = 0; descriptor < kFirstLibraryDescriptor; ++descriptor) {
    if (std::exchange(get_descriptor_state(descriptor).is_path_stale, false)) {
      log_state.unreplayable_reason.set_reason(FixedMessage(
          "the program removed the open file {}", get_descriptor_path(descriptor).get_text()));
    }
  }
}

std::vector<PathChange> list_path_changes() {
  std::vector<PathChange> changes;
  for (const CallRecord* record : log_state.reader.list_path_records()) {
    if (record->data_size == 0) continue;
    auto attachment = decode_attachment<PathAttachment>(*record);
    if (attachment.source.empty()) continue;
    changes.push_back({record, std::move(attachment.source), std::move(attachment.target)});
  }
  return changes;
}

std::optional<PathChange> find_logged_rename(const Call& call, const CallRecord& record) {
  if (!is_rename_call(call) || record.data_size == 0 ||
      (call.number == SYS_renameat2 && (call.arguments[4] & RENAME_EXCHANGE) != 0)) {
    return std::nullopt;
  }
  auto attachment = decode_attachment<PathAttachment>(record);
  return PathChange{&record, std::move(attachment.source), std::move(attachment.target)};
}

std::vector<RemovedInput> list_removed_inputs() {
  std::vector<RemovedInput> inputs;
  for (const CallRecord* record : log_state.reader.list_path_records()) {
    if (record->data_size == 0) continue;
    auto attachment = decode_attachment<PathAttachment>(*record);
    if (attachment.mapped_path.empty()) continue;
    inputs.push_back(
        {record, std::move(attachment.mapped_path), attachment.mapped_status,
         log_state.reader.list_preceding_records(*record, attachment.contents_record_size)});
  }
  return inputs;
}

Bytes repeat_path_call(const CallRecord& record) {
  if (record.data_size == 0) return {};
  auto attachment = decode_attachment<PathAttachment>(record);
  const bool is_intent = record.kind == CallRecordKind::intent;
  record_input_removal(attachment.mapped_path, attachment.mapped_status);
  // This host may lack the directory to which the call's own path is relative.
  if (!is_intent && attachment.target.empty() && !attachment.removed_file.path.empty())
    remove_local_outputs(attachment.removed_file.path);
  for (SavedDescriptor& saved : attachment.descriptors) {
    // This process or an earlier successor may have linked the file that it had rebuilt.
    const bool is_new_link = is_intent && !saved.is_unlinked;
    if (is_new_link) saved.location.inode = 0;
    restore_descriptor(saved, /*is_needed=*/true);
    if (saved.contents) {
      restore_file_contents(saved.descriptor, record, attachment.contents_record_size);
    }
    if (!is_new_link) continue;
    saved.location = locate_file(saved.descriptor);
    get_descriptor_state(saved.descriptor).is_dirty = true;
    sync_descriptor(saved.descriptor);
  }
  return is_intent ? encode_value(attachment) : Bytes();
}

}  // namespace tidemark
