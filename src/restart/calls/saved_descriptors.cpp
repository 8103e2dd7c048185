#include "restart/calls/saved_descriptors.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <vector>

#include "restart/calls/descriptor_table.h"
#include "restart/calls/file_repair.h"
#include "restart/calls/written_paths.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// The image has the contents of files that have no name, up to this size in all.
constexpr int64_t kMaxSavedContentsSize = int64_t{1} << 30;
// The same for each redirected standard stream, which a wrapper script truncates when it restarts.
constexpr int64_t kMaxSavedStreamSize = int64_t{64} << 20;
constexpr std::string_view kDeletedSuffix = " (deleted)";

struct SavedDescriptor {
  int descriptor = -1;
  // An earlier descriptor with the same open file description.
  int original = -1;
  int stream = -1;
  int flags = 0;
  int descriptor_flags = 0;
  // LOCK_SH or LOCK_EX, if the description holds a lock of flock().
  int lock_operation = 0;
  int64_t offset = 0;
  FileIdentity identity;
  bool is_host_local = false;
  bool is_unlinked = false;
  // The process has inherited it by accident, as far as the call log can tell.
  bool is_unused = false;
  std::string path;
  std::optional<std::string> contents;
};

struct Checkpoint {
  std::string boot_id;
  std::vector<SavedDescriptor> descriptors;
};

// Never destroyed: exit handlers make system calls too.
constinit Checkpoint* checkpoint = nullptr;
constinit bool is_same_host = true;
constinit std::array<FileIdentity, kFirstLibraryDescriptor> inherited_identities;
constinit std::array<int, 3> stream_copies{-1, -1, -1};

// Unlike a stream, it does not call malloc().
std::string read_whole_file(const char* path) {
  const RawFile file(path);
  std::string text;
  std::array<char, 16384> buffer;
  for (long size = 0;
       (size = call_kernel(SYS_read, file.get(), buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), size);
  }
  return text;
}

std::string read_boot_id() { return read_whole_file("/proc/sys/kernel/random/boot_id"); }

bool is_writable(long flags) { return (flags & O_ACCMODE) != O_RDONLY; }

std::vector<int> list_application_descriptors() {
  std::vector<int> descriptors;
  for_each_numeric_entry("/proc/self/fd",
                         [&](int descriptor) { descriptors.push_back(descriptor); });
  std::erase_if(descriptors, [](int descriptor) {
    return !is_application_descriptor(descriptor) ||
           call_kernel(SYS_fcntl, descriptor, F_GETFD) < 0;
  });
  return descriptors;
}

// Two descriptors share a description if a change of one's flags shows in the other's.
bool is_same_description(const SavedDescriptor& first, const SavedDescriptor& second) {
  if (first.identity != second.identity || first.flags != second.flags) return false;
  call_kernel(SYS_fcntl, first.descriptor, F_SETFL, first.flags ^ O_NONBLOCK);
  const bool is_same = call_kernel(SYS_fcntl, second.descriptor, F_GETFL) != second.flags;
  call_kernel(SYS_fcntl, first.descriptor, F_SETFL, first.flags);
  return is_same;
}

std::string read_path(int descriptor) {
  std::string path(PATH_MAX, '\0');
  const long size =
      call_kernel(SYS_readlink, FixedMessage("/proc/self/fd/{}", descriptor).get_text(),
                  path.data(), path.size());
  path = path.substr(0, std::max(size, 0L));
  const std::string own_directory = fmt::format("/proc/{}/", get_real_process_id());
  if (path.starts_with(own_directory)) path.replace(0, own_directory.size(), "/proc/self/");
  return path;
}

int read_lock_operation(int descriptor) {
  const std::string text =
      read_whole_file(FixedMessage("/proc/self/fdinfo/{}", descriptor).get_text());
  const size_t position = text.find("FLOCK");
  if (position == std::string::npos) return 0;
  return text.find("WRITE", position) < text.find('\n', position) ? LOCK_EX : LOCK_SH;
}

// Returns why the file cannot be saved.
std::optional<std::string> save_file(SavedDescriptor& saved, const struct stat& status,
                                     int64_t& contents_size) {
  saved.offset = call_kernel(SYS_lseek, saved.descriptor, 0, SEEK_CUR);
  saved.is_host_local = track_descriptor(saved.descriptor).is_host_local;
  get_descriptor_state(saved.descriptor).is_fresh = false;
  for (const SavedDescriptor& earlier : checkpoint->descriptors) {
    if (saved.original < 0 && is_same_description(earlier, saved)) {
      saved.original = earlier.descriptor;
    }
  }
  if (saved.original >= 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  if (is_writable(saved.flags)) add_written_path(AT_FDCWD, saved.path.c_str());
  saved.lock_operation = read_lock_operation(saved.descriptor);
  // NFS renames a file that is unlinked while it is open.
  saved.is_unlinked = status.st_nlink == 0 || saved.path.ends_with(kDeletedSuffix) ||
                      saved.path.find("/.nfs") != std::string::npos;
  const bool is_truncated_by_wrapper = saved.descriptor < 3 &&
                                       inherited_identities[saved.descriptor] == saved.identity &&
                                       is_writable(saved.flags) && (saved.flags & O_APPEND) == 0;
  if (!saved.is_unlinked && !is_truncated_by_wrapper) return std::nullopt;
  contents_size += status.st_size;
  if (contents_size > kMaxSavedContentsSize ||
      (is_truncated_by_wrapper && status.st_size > kMaxSavedStreamSize)) {
    return fmt::format("descriptor {} ({}) has {} bytes, too many to save in a checkpoint",
                       saved.descriptor, saved.path, status.st_size);
  }
  saved.contents = read_whole_file(FixedMessage("/proc/self/fd/{}", saved.descriptor).get_text());
  if (std::ssize(*saved.contents) >= status.st_size) return std::nullopt;
  return fmt::format("descriptor {} ({}) cannot be read", saved.descriptor, saved.path);
}

[[noreturn]] void fail_to_open(const char* path, long result) {
  fail_replay(FixedMessage("the open file {} cannot be opened again on this host: {}", path,
                           std::strerror(static_cast<int>(-result))));
}

void restore_contents(const SavedDescriptor& saved) {
  if (saved.is_unlinked) {
    recreate_unlinked_file(saved.path.c_str(), saved.flags, saved.descriptor);
  } else {
    const long opened = call_kernel(SYS_open, saved.path.c_str(), saved.flags);
    if (opened < 0) fail_to_open(saved.path.c_str(), opened);
    move_descriptor(opened, saved.descriptor, 0);
    track_descriptor(saved.descriptor).is_rebuilt = true;
  }
  const iovec segment{const_cast<char*>(saved.contents->data()), saved.contents->size()};
  const long result = write_segments(saved.descriptor, {&segment, 1}, segment.iov_len, 0);
  if (result < 0) fail_to_open(saved.path.c_str(), result);
}

bool is_reachable(const SavedDescriptor& saved) {
  struct stat status {};
  if (call_kernel(SYS_stat, saved.path.c_str(), &status) != 0) return false;
  if (!saved.is_host_local) return true;
  return is_same_host ? status.st_ino == saved.identity.inode : !is_writable(saved.flags);
}

void restore_descriptor(const SavedDescriptor& saved) {
  CallRecordReader::Outcome outcome;
  for (const SavedDescriptor& other : checkpoint->descriptors) {
    if (other.descriptor != saved.descriptor && other.original != saved.descriptor) continue;
    outcome.is_needed |= log_state.reader.get_outcome(other.descriptor).is_needed;
    outcome.has_lock_operation |= log_state.reader.get_outcome(other.descriptor).has_lock_operation;
  }
  if (saved.is_unused && !saved.contents && !is_reachable(saved)) {
    move_descriptor(call_kernel(SYS_open, "/dev/null", O_PATH), saved.descriptor, 0);
  } else if (saved.stream >= 0) {
    call_kernel(SYS_dup2, stream_copies[saved.stream], saved.descriptor);
  } else if (saved.original >= 0) {
    call_kernel(SYS_dup2, saved.original, saved.descriptor);
    get_descriptor_state(saved.descriptor) = get_descriptor_state(saved.original);
  } else {
    if (saved.contents) {
      restore_contents(saved);
    } else {
      reopen_file({AT_FDCWD, saved.path.c_str(), saved.flags, saved.identity.inode,
                   saved.is_host_local, outcome.is_needed},
                  saved.descriptor);
    }
    call_kernel(SYS_lseek, saved.descriptor, saved.offset, SEEK_SET);
    // A paused predecessor, or the server's memory of a lost host, may still hold the lock.
    if (saved.lock_operation != 0 && outcome.is_needed && !outcome.has_lock_operation) {
      call_kernel(SYS_flock, saved.descriptor, saved.lock_operation | LOCK_NB);
    }
  }
  call_kernel(SYS_fcntl, saved.descriptor, F_SETFD, saved.descriptor_flags);
}

[[gnu::constructor]] void note_inherited_descriptors() {
  for_each_numeric_entry("/proc/self/fd", [](int descriptor) {
    if (is_application_descriptor(descriptor) && call_kernel(SYS_fcntl, descriptor, F_GETFD) == 0) {
      inherited_identities[descriptor] = get_identity(get_descriptor_status(descriptor).status);
    }
  });
}

}  // namespace

void sync_open_files() {
  for (const int descriptor : list_application_descriptors()) {
    if (!is_writable(call_kernel(SYS_fcntl, descriptor, F_GETFL))) continue;
    DescriptorState& state = track_descriptor(descriptor);
    state.is_dirty = state.identity != FileIdentity{};
    sync_descriptor(descriptor);
  }
}

std::optional<std::string> save_descriptors() {
  if (checkpoint == nullptr) checkpoint = new Checkpoint;
  *checkpoint = {.boot_id = read_boot_id()};
  int64_t contents_size = 0;
  for (const int descriptor : list_application_descriptors()) {
    const auto [kind, stream, status] = get_descriptor_status(descriptor);
    SavedDescriptor saved{
        .descriptor = descriptor,
        .stream = stream,
        .flags = static_cast<int>(call_kernel(SYS_fcntl, descriptor, F_GETFL)),
        .descriptor_flags = static_cast<int>(call_kernel(SYS_fcntl, descriptor, F_GETFD)),
        .identity = get_identity(status),
        .is_unused = descriptor > 2 && inherited_identities[descriptor] == get_identity(status) &&
                     !is_descriptor_used(descriptor),
        .path = read_path(descriptor)};
    if (kind == DescriptorKind::other) {
      if (!saved.is_unused) {
        return fmt::format("descriptor {} ({}) cannot be restored", descriptor, saved.path);
      }
      // A placeholder will keep the number occupied.
      saved.path.clear();
    }
    if (kind == DescriptorKind::file) {
      if (auto reason = save_file(saved, status, contents_size)) return reason;
    }
    checkpoint->descriptors.push_back(std::move(saved));
  }
  return std::nullopt;
}

void discard_saved_descriptors() {
  if (checkpoint != nullptr) checkpoint->descriptors.clear();
}

void restore_descriptors() {
  is_same_host = read_boot_id() == checkpoint->boot_id;
  identify_standard_streams();
  for (int stream = 0; stream < 3; ++stream) {
    stream_copies[stream] =
        static_cast<int>(call_kernel(SYS_fcntl, stream, F_DUPFD_CLOEXEC, kFirstLibraryDescriptor));
  }
  for (const int descriptor : list_application_descriptors()) call_kernel(SYS_close, descriptor);
  for (const SavedDescriptor& saved : checkpoint->descriptors) restore_descriptor(saved);
  discard_saved_descriptors();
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

void reopen_file(const ExpectedFile& file, int descriptor) {
  const int flags = file.flags & ~(O_CREAT | O_EXCL | O_TRUNC);
  if (file.is_needed && file.is_host_local && is_writable(flags) && !is_same_host) {
    fail_replay(
        FixedMessage("the open file {} is on a local file system of the failed host", file.path));
  }
  // A file that is only read is opened even if it is not needed, because it may be mapped.
  long opened = file.is_needed || !is_writable(flags)
                    ? call_kernel(SYS_openat, file.directory, file.path, flags)
                    : -ENOENT;
  if (opened < 0 && file.is_needed) fail_to_open(file.path, opened);
  if (opened < 0) opened = call_kernel(SYS_open, "/dev/null", O_RDWR | (flags & O_CLOEXEC));
  move_descriptor(opened, descriptor, flags);
  DescriptorState& state = track_descriptor(descriptor);
  state.is_fresh = false;
  if (file.is_needed && file.is_host_local && is_same_host && state.identity.inode != file.inode) {
    fail_replay(FixedMessage("the open file {} was replaced by another file", file.path));
  }
}

void recreate_unlinked_file(const char* path, int flags, int descriptor) {
  const std::string_view name(path);
  const std::string directory(name.starts_with('/') ? name.substr(0, name.rfind('/') + 1) : ".");
  const int file_flags = O_RDWR | (flags & (O_APPEND | O_CLOEXEC));
  long opened = call_kernel(SYS_open, directory.c_str(), O_TMPFILE | file_flags, 0600);
  // The directory may belong to the failed host, and NFS has no O_TMPFILE.
  if (opened < 0) opened = call_kernel(SYS_memfd_create, "unlinked", 0);
  if (opened < 0) fail_to_open(path, opened);
  move_descriptor(opened, descriptor, flags);
  call_kernel(SYS_fcntl, descriptor, F_SETFL, file_flags);
  DescriptorState& state = track_descriptor(descriptor);
  state.is_rebuilt = true;
  state.is_fresh = false;
}

}  // namespace tidemark
