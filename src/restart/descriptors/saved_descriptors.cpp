#include "restart/descriptors/saved_descriptors.h"

#include <fcntl.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <vector>

#include "restart/descriptors/descriptor_offsets.h"
#include "restart/descriptors/detached_mounts.h"
#include "restart/descriptors/file_identities.h"
#include "restart/descriptors/file_locks.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/interface.h"
#include "restart/descriptors/predecessors.h"
#include "restart/descriptors/recreated_files.h"
#include "restart/descriptors/redirected_streams.h"
#include "restart/descriptors/renamed_nfs_files.h"
#include "restart/descriptors/scratch_root.h"
#include "restart/descriptors/wrapper_descriptors.h"
#include "restart/descriptors/written_paths.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// For each redirected standard stream, if it is on a host's own disk.
constexpr int64_t kMaxSavedStreamSize = int64_t{64} << 20;
constexpr std::string_view kDeletedSuffix = " (deleted)";

class OpenDescriptors final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void discard_saved_state() override;
  void restore_state(ReplayMode mode) override;

 private:
  std::optional<std::string> save_file(SavedDescriptor& saved, const struct stat& status,
                                       int64_t& contents_size);
  void check_files() const;
  void reopen_files();

  std::vector<SavedDescriptor>* descriptors_ = nullptr;
};

constinit OpenDescriptors open_descriptors;

constinit std::array<FileIdentity, kFirstLibraryDescriptor> inherited_identities;
constinit std::array<int, 3> stream_copies{-1, -1, -1};
constinit bool has_missing_output = false;
constinit std::atomic<bool> has_valid_shared_copy = false;

bool is_writable(long flags) { return (flags & O_ACCMODE) != O_RDONLY; }

FileIdentity read_identity(int descriptor) {
  return get_identity(get_descriptor_status(descriptor).status);
}

// Two descriptors share a description if a change of one's flags shows in the other's.
bool is_same_description(const SavedDescriptor& first, const SavedDescriptor& second) {
  if (first.flags != second.flags || first.location.path != second.location.path) return false;
  call_kernel(SYS_fcntl, first.descriptor, F_SETFL, first.flags ^ O_NONBLOCK);
  const bool is_same = call_kernel(SYS_fcntl, second.descriptor, F_GETFL) != second.flags;
  call_kernel(SYS_fcntl, first.descriptor, F_SETFL, first.flags);
  return is_same;
}

// `reader` is a descriptor of the same file. Returns why that fails.
std::optional<std::string> save_contents(SavedDescriptor& saved, int reader) {
  const auto contents = std::make_shared<std::vector<std::byte>>();
  const int64_t size = saved.location.size;
  if ((size != 0 && !is_readable(reader) && has_process_lock(reader)) ||
      read_bytes(reader, 0, size, *contents) < 0 || std::ssize(*contents) < size) {
    return fmt::format("descriptor {} ({}) cannot be read", saved.descriptor, saved.location.path);
  }
  saved.contents = Bytes(contents, *contents);
  return std::nullopt;
}

// Returns why the regular file cannot be saved.
std::optional<std::string> OpenDescriptors::save_file(SavedDescriptor& saved,
                                                      const struct stat& status,
                                                      int64_t& contents_size) {
  std::string& path = saved.location.path;
  const bool is_renamed_by_nfs = is_unlinked_nfs_path(path);
  const bool is_unlinked = status.st_nlink <= (is_renamed_by_nfs ? 1 : 0);
  if (!is_unlinked && (is_renamed_by_nfs || path.ends_with(kDeletedSuffix))) {
    const std::optional<std::string> other_name = find_other_name(saved.descriptor, path);
    if (!other_name) {
      return fmt::format("descriptor {} ({}) refers to a file with another, unknown name",
                         saved.descriptor, path);
    }
    path = *other_name;
  }
  if (is_writable(saved.flags)) add_written_path(AT_FDCWD, path.c_str());
  const bool is_local_redirection = saved.descriptor < 3 && is_inherited(saved.descriptor) &&
                                    is_writable(saved.flags) && (saved.flags & O_APPEND) == 0 &&
                                    saved.location.host_id != 0;
  if (saved.is_unlinked || saved.original >= 0 || (!is_unlinked && !is_local_redirection)) {
    return std::nullopt;
  }
  contents_size += status.st_size;
  if (contents_size > kMaxSavedContentsSize ||
      (is_local_redirection && status.st_size > kMaxSavedStreamSize)) {
    return fmt::format("descriptor {} ({}) has {} bytes, too many to save in a checkpoint",
                       saved.descriptor, path, status.st_size);
  }
  if (!is_unlinked) return save_contents(saved, saved.descriptor);
  std::vector<SavedDescriptor*> descriptors;
  for (SavedDescriptor& other : *descriptors_) {
    if (read_identity(other.descriptor) == get_identity(status)) descriptors.push_back(&other);
  }
  return save_unlinked_file(descriptors, !is_inherited(saved.descriptor));
}

void check_opened(const std::string& path, long result) {
  if (result >= 0) return;
  fail_replay(FixedMessage("the open file {} cannot be opened again on this host: {}", path,
                           std::strerror(static_cast<int>(-result))));
}

void adopt_rebuilt_file(const FileLocation& location, long opened, int descriptor) {
  check_opened(location.path, opened);
  move_descriptor(opened, descriptor, 0);
  DescriptorState& state = track_descriptor(descriptor);
  state.is_rebuilt = true;
  state.was_reachable = false;
  if (get_descriptor_status(descriptor).status.st_nlink == 0) {
    assign_program_identity(descriptor, {location.device, location.program_inode});
  }
}

void restore_contents(const SavedDescriptor& saved) {
  const std::string& path = saved.location.path;
  if (saved.is_unlinked) {
    recreate_unlinked_file(saved.location, O_RDWR, saved.descriptor);
  } else {
    adopt_rebuilt_file(saved.location, open_stream_file(saved), saved.descriptor);
    // Later checkpoints save the contents of a new file too.
    const FileIdentity earlier_identity = inherited_identities[saved.descriptor];
    std::ranges::replace(inherited_identities, earlier_identity, read_identity(saved.descriptor));
  }
  const iovec segment{const_cast<std::byte*>(saved.contents->data()), saved.contents->size()};
  check_opened(path, write_segments(saved.descriptor, {&segment, 1}, segment.iov_len, 0));
}

void open_placeholder(int descriptor, int flags) {
  move_descriptor(call_kernel(SYS_open, "/dev/null", flags), descriptor, flags);
  track_descriptor(descriptor);
}

[[gnu::constructor]] void record_inherited_descriptors() {
  for_each_numeric_entry("/proc/self/fd", [](int descriptor) {
    if (is_application_descriptor(descriptor) && call_kernel(SYS_fcntl, descriptor, F_GETFD) == 0) {
      inherited_identities[descriptor] = get_identity(get_descriptor_status(descriptor).status);
    }
  });
}

}  // namespace

int find_sharing_process(int descriptor, bool is_written) {
  int sharing_process_id = 0;
  // stat() of an unrelated file could wait for a failed server.
  for_each_open_link(get_descriptor_path(descriptor).get_text(),
                     [&](int process_id, const FixedMessage& link) {
                       struct stat status {};
                       if ((is_written || is_writable_link(link)) &&
                           call_kernel(SYS_stat, link.get_text(), &status) == 0 &&
                           get_identity(status) == read_identity(descriptor)) {
                         sharing_process_id = process_id;
                       }
                     });
  return sharing_process_id;
}

bool is_inherited(int descriptor) {
  return inherited_identities[descriptor] == read_identity(descriptor);
}

void sync_open_files() {
  for (const int descriptor : list_application_descriptors()) {
    if (!is_writable(call_kernel(SYS_fcntl, descriptor, F_GETFL))) continue;
    DescriptorState& state = track_descriptor(descriptor);
    state.is_dirty = state.identity != FileIdentity{};
    sync_descriptor(descriptor);
  }
}

std::vector<SavedDescriptor> describe_descriptors(const std::vector<int>& descriptors) {
  std::vector<SavedDescriptor> result;
  for (const int descriptor : descriptors) {
    const DescriptorStatus status = get_descriptor_status(descriptor);
    SavedDescriptor saved{
        .descriptor = descriptor,
        .stream = status.stream,
        .flags = static_cast<int>(call_kernel(SYS_fcntl, descriptor, F_GETFL)),
        .descriptor_flags = static_cast<int>(call_kernel(SYS_fcntl, descriptor, F_GETFD)),
        .is_unused = descriptor > 2 && is_inherited(descriptor) && !is_descriptor_used(descriptor),
        .location = locate_file(descriptor)};
    if (status.kind == DescriptorKind::file) {
      saved.offset = read_offset(descriptor);
      const auto original = std::ranges::find_if(
          result, [&](const auto& earlier) { return is_same_description(earlier, saved); });
      if (original != result.end()) saved.original = original->descriptor;
    }
    result.push_back(std::move(saved));
  }
  return result;
}

std::optional<std::string> save_unlinked_file(const std::vector<SavedDescriptor*>& descriptors,
                                              bool may_be_shared) {
  SavedDescriptor& first = *descriptors.front();
  int reader = first.descriptor;
  bool is_written = false;
  for (SavedDescriptor* saved : descriptors) {
    saved->is_unlinked = true;
    saved->contents_descriptor = first.descriptor;
    is_written |= is_writable(saved->flags);
    if (is_readable(saved->descriptor)) reader = saved->descriptor;
  }
  // A restore creates a private copy.
  if (const int process_id = may_be_shared ? find_sharing_process(reader, is_written) : 0) {
    return fmt::format("descriptor {} ({}) is an unlinked file that process {} has open too",
                       first.descriptor, first.location.path, process_id);
  }
  const DescriptorState& state = get_descriptor_state(first.descriptor);
  const bool may_be_open_elsewhere = may_be_shared && state.was_reachable && !state.is_host_local &&
                                     log_state.options.has_other_hosts;
  if (may_be_open_elsewhere && is_written) {
    return fmt::format("descriptor {} ({}) is an unlinked file that another host may have open too",
                       first.descriptor, first.location.path);
  }
  for (SavedDescriptor* saved : descriptors) {
    saved->copy_state = may_be_open_elsewhere ? CopyState::valid_until_grant : state.copy_state;
  }
  first.nfs_handle_hash = hash_nfs_handle(first.descriptor);
  return save_contents(first, reader);
}

void restore_descriptor(const SavedDescriptor& saved, bool is_needed) {
  // The file has another st_dev on another host, so track_descriptor() can drop the error.
  const int sync_error = get_descriptor_state(saved.descriptor).sync_error;
  if (saved.stream >= 0) {
    call_kernel(SYS_dup2, stream_copies[saved.stream], saved.descriptor);
  } else if (saved.original >= 0) {
    call_kernel(SYS_dup2, saved.original, saved.descriptor);
    get_descriptor_state(saved.descriptor) = get_descriptor_state(saved.original);
  } else {
    if (saved.contents) restore_contents(saved);
    if (saved.is_unlinked) {
      // A memory file has no O_DIRECT.
      adopt_rebuilt_file(saved.location,
                         open_new_description(saved.contents_descriptor, saved.flags & ~O_DIRECT),
                         saved.descriptor);
      adopt_renamed_nfs_file(saved.location, saved.nfs_handle_hash);
    } else if (!saved.contents) {
      reopen_file(saved.location, "", saved.flags, is_needed, saved.descriptor);
    }
    restore_offset(saved.descriptor, saved.offset);
  }
  call_kernel(SYS_fcntl, saved.descriptor, F_SETFD, saved.descriptor_flags);
  DescriptorState& state = get_descriptor_state(saved.descriptor);
  state.sync_error = sync_error;
  state.copy_state = saved.copy_state;
  if (saved.copy_state == CopyState::valid_until_grant) has_valid_shared_copy = true;
  if (saved.is_unused) state.open_failure = nullptr;
}

std::optional<std::string> OpenDescriptors::save_state() {
  if (descriptors_ == nullptr) descriptors_ = new std::vector<SavedDescriptor>;
  *descriptors_ = describe_descriptors(list_application_descriptors());
  relocate_detached_files(*descriptors_);
  read_file_locks(-1);
  int64_t contents_size = 0;
  for (SavedDescriptor& saved : *descriptors_) {
    const auto [kind, stream, status] = get_descriptor_status(saved.descriptor);
    if (kind == DescriptorKind::other) {
      if (!saved.is_unused) {
        return fmt::format("descriptor {} ({}) cannot be restored", saved.descriptor,
                           saved.location.path);
      }
      // A placeholder will keep the number occupied.
      saved.location.path.clear();
    }
    if (saved.is_unused && saved.location.path.empty()) continue;
    if (kind == DescriptorKind::file && saved.location.path.empty()) {
      return fmt::format("the path of descriptor {} is too long", saved.descriptor);
    }
    if (kind == DescriptorKind::file) {
      track_descriptor(saved.descriptor).has_invalid_offset =
          saved.offset == kInvalidDirectoryOffset;
    }
    if (!S_ISREG(status.st_mode)) continue;
    if (auto reason = save_file(saved, status, contents_size)) return reason;
  }
  return std::nullopt;
}

void OpenDescriptors::discard_saved_state() {
  if (descriptors_ != nullptr) descriptors_->clear();
}

void OpenDescriptors::restore_state(ReplayMode mode) {
  if (mode == ReplayMode::trial) check_files();
  if (mode == ReplayMode::attached) record_mount_points();
  if (mode == ReplayMode::attached) reopen_files();
}

void OpenDescriptors::check_files() const {
  for (const SavedDescriptor& saved : *descriptors_) {
    if (saved.contents && !saved.is_unlinked) check_stream_file(saved);
    if (saved.stream >= 0 || saved.is_unlinked || saved.contents || saved.is_unused ||
        is_scratch_path(saved.location.path) ||
        (is_restored_path(saved.location.path) && !is_on_other_host(saved.location))) {
      continue;
    }
    std::string failure;
    const long opened = open_located_file(saved.location, "", saved.flags, failure);
    if (opened < 0) fail_replay(FixedMessage("{}", failure));
    call_kernel(SYS_close, opened);
  }
}

void OpenDescriptors::reopen_files() {
  const CallRecordReader& reader = log_state.reader;
  clear_lock_holder_mark();
  clear_copy_identities();
  identify_standard_streams();
  for (int stream = 0; stream < 3; ++stream) {
    stream_copies[stream] =
        static_cast<int>(call_kernel(SYS_fcntl, stream, F_DUPFD_CLOEXEC, kFirstLibraryDescriptor));
  }
  for (const int descriptor : list_application_descriptors()) call_kernel(SYS_close, descriptor);
  for (const SavedDescriptor& saved : *descriptors_) {
    const bool is_needed = std::ranges::any_of(*descriptors_, [&](const auto& other) {
      return (other.descriptor == saved.descriptor || other.original == saved.descriptor) &&
             reader.is_needed(other.descriptor);
    });
    // It may be the placeholder of an earlier restore.
    const FixedMessage* const open_failure = get_descriptor_state(saved.descriptor).open_failure;
    restore_descriptor(saved, is_needed);
    if (saved.location.path == "/dev/null") {
      get_descriptor_state(saved.descriptor).open_failure = open_failure;
    }
  }
  discard_saved_state();
  if (!reader.has_lock_state()) restore_file_locks(get_file_locks());
}

void move_descriptor(long source, int target, int flags) {
  if (source == target) return;
  call_kernel(SYS_dup3, source, target, flags & O_CLOEXEC);
  call_kernel(SYS_close, source);
}

int get_stream_copy(int stream) { return stream_copies[stream]; }

void close_stream_copies() {
  for (int& descriptor : stream_copies) call_kernel(SYS_close, std::exchange(descriptor, -1));
}

void adopt_scratch_file(const FileLocation& location, int descriptor) {
  DescriptorState& state = track_descriptor(descriptor);
  state.is_rebuilt = location.inode != 0;
  state.is_directory_copy = location.inode == 0;
  if (state.is_rebuilt) assign_copy_identity(descriptor, {location.device, location.program_inode});
}

void reopen_file(const FileLocation& location, const char* program_path, int flags, bool is_needed,
                 int descriptor) {
  if (is_scratch_path(location.path) && !location.directory.is_removed) {
    std::string failure;
    const long opened = open_located_file(location, "", flags, failure);
    if (opened < 0) fail_replay(FixedMessage("{}", failure));
    move_descriptor(opened, descriptor, flags);
    return adopt_scratch_file(location, descriptor);
  }
  // Another thread or a mapping may read a file that is not needed.
  const bool is_reduced = !is_needed && is_writable(flags);
  std::string failure = fmt::format("the open file {} cannot be opened again", location.path);
  // Opening a pipe or a device could block, or have an effect.
  const long opened = is_reduced && location.inode == 0
                          ? -1
                          : open_located_file(location, program_path, is_reduced ? O_RDONLY : flags,
                                              failure, is_needed);
  if (opened >= 0) {
    move_descriptor(opened, descriptor, flags);
    DescriptorState& state = track_descriptor(descriptor);
    state.is_host_copy = !is_reduced && is_on_other_host(location);
    const uint64_t mount_id = location.directory.local_mount_id;
    state.is_directory_copy = mount_id != 0 && is_on_host_local_file_system(descriptor) &&
                              mount_id != locate_file(descriptor).directory.local_mount_id;
    const FileIdentity program_identity{location.device, location.program_inode};
    if (is_needed && location.inode != 0 &&
        (state.identity.inode != location.inode ||
         translate_identity(state.identity) != program_identity)) {
      assign_copy_identity(descriptor, program_identity);
    }
    if (is_needed && location.mount_id != 0 &&
        location.mount_id != locate_file(descriptor).mount_id) {
      log_state.options.report_unverified_result(
          FixedMessage("its open file {} is on a file system without stable inode numbers, and may "
                       "have been replaced",
                       location.path)
              .get_text());
    }
    return;
  }
  // Other threads may write to /dev/null without a record.
  const bool is_null_device = is_reduced && location.path == "/dev/null";
  open_placeholder(descriptor, (is_null_device ? O_RDWR : O_PATH) | (flags & O_CLOEXEC));
  DescriptorState& state = get_descriptor_state(descriptor);
  // Never destroyed: duplicates of the descriptor share them.
  state.open_failure = new FixedMessage("{}", failure);
  if (is_on_other_host(location)) state.earlier_host_path = new std::string(location.path);
  state.is_missing_output = is_needed && is_writable(flags);
  has_missing_output |= state.is_missing_output;
}

void recreate_unlinked_file(const FileLocation& location, int flags, int descriptor) {
  const std::string directory = location.path.substr(0, location.path.rfind('/') + 1);
  long opened = call_kernel(SYS_open, directory.c_str(), O_TMPFILE | O_RDWR, 0600);
  // The directory may belong to the failed host, and NFS has no O_TMPFILE.
  if (opened < 0) opened = call_kernel(SYS_memfd_create, "unlinked", 0);
  adopt_rebuilt_file(location, opened, descriptor);
  // linkat() may publish the file.
  call_kernel(SYS_fchmod, descriptor, location.permissions);
  call_kernel(SYS_fcntl, descriptor, F_SETFL, flags & O_APPEND);
  call_kernel(SYS_fcntl, descriptor, F_SETFD, (flags & O_CLOEXEC) != 0 ? FD_CLOEXEC : 0);
}

void invalidate_shared_copies() {
  if (!has_valid_shared_copy.exchange(false)) return;
  for (int descriptor = 0; descriptor < kFirstLibraryDescriptor; ++descriptor) {
    CopyState& state = get_descriptor_state(descriptor).copy_state;
    if (state == CopyState::valid_until_grant) state = CopyState::outdated;
  }
}

void check_copy_valid(int descriptor) {
  if (!is_application_descriptor(descriptor)) return;
  const DescriptorState& state = get_descriptor_state(descriptor);
  // Another thread may have closed the copy.
  if (state.copy_state != CopyState::outdated || state.identity != read_identity(descriptor))
    return;
  fail_replay(FixedMessage(
      "descriptor {} is a copy of an unlinked file, to which another host may have written since",
      descriptor));
}

void check_descriptor_restored(int descriptor) {
  if (!is_application_descriptor(descriptor)) return;
  const FixedMessage* const failure = get_descriptor_state(descriptor).open_failure;
  // Another thread may have closed the placeholder.
  if (failure != nullptr && call_kernel(SYS_fcntl, descriptor, F_GETFL) == O_PATH &&
      get_descriptor_status(descriptor).kind == DescriptorKind::device) {
    fail_replay(*failure);
  }
}

void check_outputs_restored() {
  reserve_assigned_identities();
  remove_closed_nfs_files();
  if (!std::exchange(has_missing_output, false)) return;
  for (const int descriptor : list_application_descriptors()) {
    if (get_descriptor_state(descriptor).is_missing_output) check_descriptor_restored(descriptor);
  }
}

ProcessResource& get_descriptor_resource() { return open_descriptors; }

}  // namespace tidemark
