#include "restart/files/undo_recorder.h"

#include <fcntl.h>
#include <linux/falloc.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "restart/descriptors/file_location.h"
#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/renamed_nfs_files.h"
#include "restart/descriptors/written_paths.h"
#include "restart/files/kept_directories.h"
#include "restart/files/output_locks.h"
#include "restart/files/path_changes.h"
#include "restart/files/undo_intents.h"
#include "restart/files/used_paths.h"
#include "restart/process/translated_calls.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr int64_t kMaxRecordDataSize = int64_t{4} << 20;
constexpr int kMaxLinkDepth = 40;
constexpr int kChangeModeAt2 = 452;

// A transient descriptor of the library. It is negative after an error.
class Handle {
 public:
  Handle(const std::string& path, int flags)
      : number_(static_cast<int>(call_kernel(SYS_open, path.c_str(), flags | O_CLOEXEC))) {}
  explicit Handle(long number) : number_(static_cast<int>(number)) {}
  Handle(const Handle&) = delete;
  ~Handle() { call_kernel(SYS_close, number_); }
  int get() const { return number_; }

 private:
  const int number_;
};

std::string get_parent(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }

std::optional<struct stat> find_status(const std::string& path) {
  revalidate_inode(AT_FDCWD, get_parent(path).c_str());
  struct stat status {};
  return call_kernel(SYS_lstat, path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

// It is empty unless `path` is a symbolic link.
std::string read_link_target(const std::string& path) {
  std::string target(PATH_MAX, '\0');
  target.resize(
      std::max(call_kernel(SYS_readlink, path.c_str(), target.data(), target.size()), 0L));
  return target;
}

// The file that the call's path leads to, which need not exist.
std::string follow_call_path(const Call& call) {
  std::string path = resolve_directory(call.get_directory(), call.get_path());
  if (!path.empty()) return path;
  path = resolve_call_path(call);
  for (int depth = 0; depth < kMaxLinkDepth; ++depth) {
    const std::string target = read_link_target(path);
    if (target.empty()) break;
    const std::string next = (target[0] == '/' ? "" : get_parent(path)) + target;
    path = resolve_directory(AT_FDCWD, get_parent(next).c_str()) + next.substr(next.rfind('/'));
  }
  return path;
}

std::string get_descriptor_link(int descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor);
}

struct statx read_status(const std::string& path, int flags = AT_SYMLINK_NOFOLLOW) {
  struct statx status {};
  call_kernel(SYS_statx, AT_FDCWD, path.c_str(), flags, STATX_BASIC_STATS | STATX_BTIME, &status);
  return status;
}

bool is_directory_creation(const Call& call) {
  return call.number == SYS_mkdir || call.number == SYS_mkdirat;
}

bool is_exclusive_creation(const Call& call) {
  return is_directory_creation(call) ||
         (call.effect == Effect::open && (~call.get_open_flags() & (O_CREAT | O_EXCL)) == 0);
}

// The file that link() or linkat() gives another name.
long open_link_source(const Call& call) {
  const bool has_directories = call.number == SYS_linkat;
  const long directory = has_directories ? call.arguments[0] : AT_FDCWD;
  const auto* path = reinterpret_cast<const char*>(call.arguments[has_directories ? 1 : 0]);
  if (path == nullptr || *path == '\0')
    return call_kernel(SYS_open, get_descriptor_link(static_cast<int>(directory)).c_str(),
                       O_PATH | O_CLOEXEC);
  const bool follows_link = has_directories && (call.arguments[4] & AT_SYMLINK_FOLLOW) != 0;
  PathBuffer buffer;
  return call_kernel(SYS_openat, directory, translate_proc_path(path, buffer),
                     O_PATH | O_CLOEXEC | (follows_link ? 0 : O_NOFOLLOW));
}

}  // namespace

UndoRecorder::UndoRecorder(UndoWriter& writer, uint64_t first_barrier_count)
    : writer_(writer), first_barrier_count_(first_barrier_count) {
  for_each_line(kBootIdPath, [this](std::string_view line) { boot_id_ = line; });
}

std::optional<FixedMessage> UndoRecorder::record_call(UndoPosition position, const Call& call) {
  position_ = position;
  is_creating_file_ = false;
  created_path_.clear();
  intent_.reset();
  removal_result_.reset();
  call_records_.clear();
  call_files_.clear();
  call_entry_.reset();
  if (call.effect == Effect::write || call.effect == Effect::resize) {
    record_write(call);
    record_intent(call, call.get_descriptor());
  } else if (call.effect == Effect::open) {
    record_open(call);
  } else if (call.effect == Effect::create_path) {
    record_creation(call);
  } else if (call.effect == Effect::remove_path) {
    record_removal(call);
  } else if (call.number == SYS_truncate) {
    const std::string path = follow_call_path(call);
    save_suffix(path, call.arguments[1]);
    record_intent(call, Handle(path, O_PATH).get());
  } else {
    record_attribute(call);
  }
  return std::exchange(failure_, std::nullopt);
}

void UndoRecorder::finish_call(const Call& call, long result, bool is_synced) {
  if (intent_)
    writer_.add_intent(describe_result(*intent_, call, result, is_synced), position_.barrier_count);
  // Another rank may have removed the file that has had the name.
  if (created_path_.empty() && result >= 0 && is_exclusive_creation(call))
    announce_creation(resolve_call_path(call));
  if (!created_path_.empty()) finish_creation(call, result);
  if (result < 0) return cancel_records();
  if (removal_result_)
    write_intent(*removal_result_, Handle(get_parent(removal_result_->path), O_PATH).get());
  if (!is_creating_file_ && (call.get_open_flags() & O_TRUNC) == 0) return;
  const auto descriptor = static_cast<int>(result);
  const std::optional<UndoIntent> intent = describe_empty_file(descriptor);
  if (!intent) return;
  writer_.add_intent(*intent, position_.barrier_count);
  if (!is_creating_file_) return;
  const FileKey key = read_file_key(descriptor);
  files_[key] = {.is_new = true};
  if (intent->identity.inode != 0)
    writer_.add_created_mark(key, intent->path, position_.barrier_count);
}

void UndoRecorder::announce_creation(const std::string& path) {
  const Handle parent(get_parent(path), O_PATH);
  if (parent.get() < 0 || is_exempt_path(path)) return;
  created_path_ = path;
  write_intent({.kind = IntentKind::creation, .checksum = compute_creation_checksum(path)},
               parent.get());
}

void UndoRecorder::finish_creation(const Call& call, long result) {
  UndoIntent intent{.kind = IntentKind::creation_result,
                    .checksum = compute_creation_checksum(created_path_),
                    .path = created_path_};
  if (result >= 0) {
    intent.identity = get_inode_identity(
        call.effect == Effect::open ? read_status(get_descriptor_link(static_cast<int>(result)), 0)
                                    : read_status(created_path_));
    // Without its result, the creation stands for any file with that name.
    if (intent.identity.inode == 0) return;
    if (is_directory_creation(call)) new_directories_.insert(read_file_key(created_path_));
  }
  // The name identifies the file only until a rename, and also fits another program's file.
  write_intent(intent, Handle(get_parent(created_path_), O_PATH).get());
}

void UndoRecorder::prepare_removal_result(const std::string& path) {
  const struct statx status = read_status(path, AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC);
  const InodeIdentity identity = get_inode_identity(status);
  const bool is_reusable =
      identity.birth_time_ns == 0 &&
      (S_ISDIR(status.stx_mode) || (S_ISREG(status.stx_mode) && status.stx_nlink == 1));
  const uint64_t handle_hash = hash_nfs_handle(Handle(path, O_PATH | O_NOFOLLOW).get());
  if ((!is_reusable && handle_hash == 0) || is_exempt_path(path)) return;
  removal_result_ = {.kind = IntentKind::removal_result, .checksum = handle_hash, .path = path};
  if (is_reusable) removal_result_->identity = identity;
}

void UndoRecorder::cancel_records() {
  if (call_records_.empty()) return;
  for (const UndoRecordId record : call_records_)
    writer_.add_intent({.kind = IntentKind::cancellation, .record = record},
                       position_.barrier_count);
  writer_.write_intents(/*is_durable=*/true);
  for (const FileKey& key : call_files_) {
    files_.erase(key);
    timed_files_.erase(key);
  }
  if (call_entry_) entries_.erase(*call_entry_);
}

void UndoRecorder::record_intent(const Call& call, int descriptor) {
  intent_ = describe_intent(call, descriptor);
  if (intent_ && intent_->size == INT64_MAX && intent_->offset == 0) {
    if (unchecked_files_.insert(intent_->identity).second) write_intent(*intent_, descriptor);
    intent_.reset();
  }
  if (intent_) write_intent(*intent_, descriptor);
}

void UndoRecorder::write_intent(const UndoIntent& intent, int descriptor) {
  writer_.add_intent(intent, position_.barrier_count);
  // After a crash of this host, no rollback changes a file on its own disk.
  const bool is_durable = !is_on_host_local_file_system(descriptor);
  if (const long result = writer_.write_intents(is_durable); result != 0)
    check_result(result, read_descriptor_path(descriptor));
}

void UndoRecorder::record_write(const Call& call) {
  const int descriptor = call.get_descriptor();
  if (call.number == SYS_ftruncate) return save_range(descriptor, call.arguments[1], INT64_MAX);
  if (call.number == SYS_fallocate) {
    const long mode = call.arguments[1] & ~FALLOC_FL_KEEP_SIZE;
    const int64_t offset = call.arguments[2];
    // The other modes move the rest of the file.
    const bool is_local = mode == FALLOC_FL_PUNCH_HOLE || mode == FALLOC_FL_ZERO_RANGE;
    if (mode == 0) return save_range(descriptor, offset, offset);
    return save_range(descriptor, offset, is_local ? offset + call.arguments[3] : INT64_MAX);
  }
  if (is_appending(descriptor)) return save_range(descriptor, 0, 0);
  const int64_t offset =
      call.has_offset() ? call.arguments[3] : call_kernel(SYS_lseek, descriptor, 0, SEEK_CUR);
  save_range(descriptor, offset, offset + static_cast<int64_t>(call.get_buffer_size()));
}

void UndoRecorder::record_open(const Call& call) {
  const std::string path = follow_call_path(call);
  const std::optional<struct stat> status = find_status(path);
  if (!status && (call.get_open_flags() & O_CREAT) != 0) {
    is_creating_file_ = true;
    save_entry(path);
    announce_creation(path);
  } else if (status && (call.get_open_flags() & O_TRUNC) != 0) {
    save_suffix(path, 0);
  }
}

// The new entry is no new regular file, so an earlier record of its name is not enough.
void UndoRecorder::record_creation(const Call& call) {
  UndoRecord record{.action = UndoAction::remove_path, .path = resolve_call_path(call)};
  if (find_status(record.path) && !is_hidden_path(call)) return;
  if (is_directory_creation(call)) {
    record.mode = S_IFDIR;
    announce_creation(record.path);
  } else if (call.number == SYS_symlink || call.number == SYS_symlinkat) {
    record.mode = S_IFLNK;
    if (call.arguments[0] != 0)
      record.other_path = reinterpret_cast<const char*>(call.arguments[0]);
  } else {
    const Handle source(open_link_source(call));
    if (source.get() < 0) return;
    record.other_path = read_descriptor_path(source.get());
    const struct statx status = read_status(get_descriptor_link(source.get()), 0);
    record.identity = get_inode_identity(status);
    record.mode = S_ISREG(status.stx_mode) ? S_IFREG : 0;
    record.change_time_ns = to_nanoseconds(status.stx_ctime);
    if (is_exempt_path(record.other_path) ||
        get_descriptor_status(source.get()).status.st_nlink == 0)
      write_intent(describe_unchecked_file(source.get()), source.get());
  }
  append_record(std::move(record));
}

void UndoRecorder::record_import(const std::string& source, const std::string& target) {
  const struct statx status = read_status(source);
  if (S_ISREG(status.stx_mode)) {
    const Handle file(source, O_PATH);
    return write_intent(describe_unchecked_file(file.get()), file.get());
  }
  UndoRecord record{
      .action = UndoAction::remove_tree, .path = target, .identity = get_inode_identity(status)};
  if (S_ISDIR(status.stx_mode)) record.name_checksums = compute_name_checksums(source);
  append_record(std::move(record));
}

void UndoRecorder::record_removal(const Call& call) {
  const std::string path = resolve_call_path(call);
  const std::string target = resolve_rename_target(call);
  const std::optional<struct stat> status = find_status(path);
  if (!status) return;
  if (target != path) prepare_removal_result(target.empty() ? path : target);
  // The next job has another scratch directory, so a file that moves there is removed.
  if (target.empty() || (is_exempt_path(target) && !S_ISDIR(status->st_mode)))
    return save_entry(path);
  save_entry(target);
  if (is_exempt_path(path)) return is_exempt_path(target) ? void() : record_import(path, target);
  if (is_new_file(path, *status)) return;
  UndoRecord record{UndoAction::reverse_rename, path, target};
  if (S_ISDIR(status->st_mode)) record.name_checksums = compute_name_checksums(path);
  append_checked_record(std::move(record));
  entries_.erase({read_file_key(get_parent(path)), path});
}

void UndoRecorder::record_attribute(const Call& call) {
  const long number = call.number;
  const bool is_link_itself = number == SYS_lchown || number == SYS_lsetxattr;
  const std::string path = *call.get_path() == '\0' ? find_path(call.get_descriptor())
                           : is_link_itself         ? resolve_call_path(call)
                                                    : follow_call_path(call);
  const std::optional<struct stat> status = find_status(path);
  if (!status || S_ISCHR(status->st_mode) || is_new_file(path, *status) || is_exempt_path(path))
    return;
  if (number == SYS_chmod || number == SYS_fchmod || number == SYS_fchmodat ||
      number == kChangeModeAt2) {
    return append_checked_record({UndoAction::restore_mode, path});
  }
  if (number == SYS_utime || number == SYS_utimes || number == SYS_futimesat ||
      number == SYS_utimensat) {
    const FileKey key = read_file_key(path);
    if (!timed_files_.insert(key).second) return;
    call_files_.push_back(key);
    return append_checked_record({UndoAction::restore_time, path});
  }
  if (S_ISDIR(status->st_mode) && new_directories_.contains(read_file_key(path))) return;
  failure_ = FixedMessage("the program called {} on {}", call.name, path);
}

std::string UndoRecorder::find_path(int descriptor) {
  if (descriptor == AT_FDCWD) return resolve_directory(AT_FDCWD, ".");
  const auto [kind, stream, status] = get_descriptor_status(descriptor);
  std::string path = read_descriptor_path(descriptor);
  if (kind != DescriptorKind::file || is_exempt_path(path) ||
      status.st_nlink <= (is_unlinked_nfs_path(path) ? 1 : 0)) {
    return {};
  }
  const std::optional<struct stat> path_status = find_status(path);
  if (path_status && get_identity(*path_status) == get_identity(status) &&
      !is_unlinked_nfs_path(path))
    return path;
  if (const std::optional<std::string> name = find_other_name(descriptor, path))
    return read_descriptor_path(Handle(*name, O_PATH).get());
  failure_ = FixedMessage("the program changed {}, which has another name", path);
  return {};
}

void UndoRecorder::save_range(int descriptor, int64_t begin, int64_t end) {
  struct stat status = get_descriptor_status(descriptor).status;
  // An image has the contents of an open file without a name.
  if (!S_ISREG(status.st_mode) || status.st_nlink == 0 || begin < 0) return;
  const auto [entry, is_first] = files_.try_emplace(read_file_key(descriptor));
  SavedFile& file = entry->second;
  if (!is_first && begin >= std::min(end, file.size)) return;
  call_files_.push_back(entry->first);
  revalidate_inode(descriptor, "");
  status = get_descriptor_status(descriptor).status;
  if (is_first) file.size = status.st_size;
  end = std::min({end, file.size, status.st_size});
  if (is_first && end - begin < status.st_size && status.st_size != 0 &&
      is_unchanged_since_start(status)) {
    UndoRecord record{.path = find_path(descriptor), .file_size = status.st_size};
    if (!record.path.empty()) check_result(compute_file_checksums(descriptor, record), record.path);
    if (!record.checksums.empty()) append_record(std::move(record));
  }
  if (begin >= end) {
    if (is_first) save_bytes(descriptor, 0, 0, status.st_size);
    return;
  }
  auto range = file.ranges.upper_bound(begin);
  if (range != file.ranges.begin() && std::prev(range)->second >= begin) --range;
  int64_t offset = begin;
  for (; range != file.ranges.end() && range->first <= end; range = file.ranges.erase(range)) {
    if (offset < range->first) save_bytes(descriptor, offset, range->first, status.st_size);
    begin = std::min(begin, range->first);
    offset = range->second;
  }
  if (offset < end) save_bytes(descriptor, offset, end, status.st_size);
  file.ranges[begin] = std::max(offset, end);
}

void UndoRecorder::append_checked_record(UndoRecord record) {
  const Handle file(record.path, O_PATH | O_NOFOLLOW);
  revalidate_inode(file.get(), "");
  const struct stat status = get_descriptor_status(file.get()).status;
  if (S_ISREG(status.st_mode) && is_unchanged_since_start(status)) {
    record.file_size = status.st_size;
    check_result(compute_file_checksums(file.get(), record), record.path);
  }
  append_record(std::move(record));
}

void UndoRecorder::save_suffix(const std::string& path, int64_t offset) {
  // Closing any other descriptor would release the process's record locks on the file.
  const Handle file(path, O_PATH);
  if (file.get() >= 0) save_range(file.get(), offset, INT64_MAX);
}

void UndoRecorder::save_bytes(int descriptor, int64_t begin, int64_t end, int64_t file_size) {
  const std::string path = find_path(descriptor);
  if (path.empty()) return;
  do {
    const auto bytes = std::make_shared<std::vector<std::byte>>();
    const int64_t size = std::min(end - begin, kMaxRecordDataSize);
    if (size != 0) check_result(read_bytes(descriptor, begin, size, *bytes), path);
    append_record(
        {.path = path, .offset = begin, .file_size = file_size, .bytes = {bytes, *bytes}});
    begin += size;
  } while (begin < end && !failure_);
}

void UndoRecorder::save_entry(const std::string& path) {
  if (!find_status(get_parent(path)) || is_exempt_path(path)) return;
  const std::optional<struct stat> status = find_status(path);
  if (status && S_ISDIR(status->st_mode)) {
    new_directories_.erase(read_file_key(path));
    return append_record({.action = UndoAction::restore_directory,
                          .path = path,
                          .is_empty = is_empty_directory(path)});
  }
  const auto [entry, is_first] = entries_.insert({read_file_key(get_parent(path)), path});
  if (is_first) call_entry_ = *entry;
  const bool is_saved = status && !is_new_file(path, *status);
  // A file of another program may reuse the inode.
  if (status && S_ISREG(status->st_mode) && status->st_nlink == 1) {
    const FileKey key = read_file_key(path);
    files_.erase(key);
    writer_.remove_created_mark(key.identity);
  }
  if (is_saved) return save_removed_file(path, *status);
  if (is_first) append_record({UndoAction::remove_path, path});
}

// A hard link would keep the file readable through the cached names of other NFS clients, and
// other ranks could not see that their open file has lost its last name.
void UndoRecorder::save_removed_file(const std::string& path, const struct stat& status) {
  if (S_ISLNK(status.st_mode))
    return append_record({UndoAction::restore_symbolic_link, path, read_link_target(path)});
  if (S_ISREG(status.st_mode)) {
    const Handle file(path, O_PATH);
    revalidate_inode(file.get(), "");
    const int64_t size = get_descriptor_status(file.get()).status.st_size;
    save_bytes(file.get(), 0, size, size);
  }
  append_record({UndoAction::restore_file, path});
}

bool UndoRecorder::is_new_file(const std::string& path, const struct stat& status) const {
  if (!S_ISREG(status.st_mode)) return false;
  const FileKey key = read_file_key(path);
  const auto file = files_.find(key);
  if (file != files_.end() && file->second.is_new) return true;
  return writer_.find_created_mark(key) >= first_barrier_count_;
}

void UndoRecorder::append_record(UndoRecord record) {
  if (failure_ || is_exempt_path(record.path)) return;
  const Handle parent(get_parent(record.path), O_PATH);
  // The call fails too.
  if (parent.get() < 0) return;
  const DirectoryIdentity directory = locate_file(parent.get()).directory;
  record.parent = {directory.inode, directory.birth_time_ns};
  if (is_on_host_local_file_system(parent.get())) record.boot_id = boot_id_;
  if (record.action != UndoAction::remove_path && record.action != UndoAction::remove_tree) {
    const struct statx status = read_status(record.path);
    record.identity = get_inode_identity(status);
    record.mode = status.stx_mode;
    record.change_time_ns = to_nanoseconds(status.stx_ctime);
    record.modification_time_ns = to_nanoseconds(status.stx_mtime);
    record.group_id = status.stx_gid;
    record.link_count = status.stx_nlink;
  }
  if (record.action == UndoAction::restore_file || record.action == UndoAction::restore_directory)
    record.extended_attributes = read_extended_attributes(record.path);
  const bool is_shared = record.boot_id.empty();
  if (!has_record_ || (is_shared && !has_shared_record_)) first_record_ = {record.path, is_shared};
  has_record_ = true;
  has_shared_record_ |= is_shared;
  check_result(writer_.append_record(position_, record), record.path);
  if (!failure_) call_records_.push_back(writer_.get_last_record());
}

void UndoRecorder::check_result(long result, const std::string& path) {
  if (result >= 0 || failure_) return;
  failure_ = FixedMessage("the undo record of {} could not be written ({})", path,
                          std::strerror(static_cast<int>(-result)));
}

}  // namespace tidemark
