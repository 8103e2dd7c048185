#include "restart/files/undo_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstddef>

#include "common/file_systems.h"
#include "restart/descriptors/file_repair.h"
#include "restart/system/proc_files.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr timespec kRequestPollInterval{0, 2'000'000};

uint64_t generate_id() {
  uint64_t id = 0;
  call_kernel(SYS_getrandom, &id, sizeof id, 0);
  return id;
}

// Writes to and closes `file`, which may be a negated error number. A negative `offset`
// appends.
long write_and_close(long file, std::span<const iovec> segments, int64_t offset,
                     bool is_durable = true) {
  if (file < 0) return file;
  size_t size = 0;
  for (const iovec& segment : segments) size += segment.iov_len;
  long result = write_segments(static_cast<int>(file), segments, size, offset);
  if (result == 0 && is_durable) result = call_kernel(SYS_fdatasync, file);
  call_kernel(SYS_close, file);
  return result;
}

}  // namespace

void revalidate_inode(int descriptor, const char* path) {
  struct statx status {};
  call_kernel(SYS_statx, descriptor, path, AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS,
              &status);
}

template <class Function>
long UndoWriter::create_entry(Function create) const {
  const long result = create();
  if (result != -ENOENT) return result;
  for (const std::string* const path : {&parent_path_, &directory_}) {
    const long directory_result = call_kernel(SYS_mkdir, path->c_str(), S_IRWXU);
    if (directory_result != 0 && directory_result != -EEXIST) return directory_result;
  }
  return create();
}

long UndoWriter::sync_journal() const {
  const long directory = call_kernel(SYS_open, directory_.c_str(), O_RDONLY | O_CLOEXEC);
  if (directory < 0) return directory;
  const long result = call_kernel(SYS_fsync, directory);
  call_kernel(SYS_close, directory);
  // Some shared file systems change directories synchronously, and refuse this call.
  return result == -EINVAL ? 0 : result;
}

long UndoWriter::open_entry(const char* path, int flags) const {
  return create_entry(
      [&] { return call_kernel(SYS_open, path, flags | O_CREAT | O_CLOEXEC, 0600); });
}

template <class Value>
long UndoWriter::write_head(size_t member_offset, Value value) const {
  const iovec segment{&value, sizeof value};
  return write_and_close(open_entry(heads_path_.c_str(), O_WRONLY), {&segment, 1},
                         get_head_offset(rank_) + static_cast<int64_t>(member_offset));
}

long UndoWriter::read_last_record() {
  const long file = open_entry(heads_path_.c_str(), O_RDONLY);
  if (file < 0) return file;
  UndoHead head;
  const long result = call_kernel(SYS_pread64, file, &head, sizeof head, get_head_offset(rank_));
  call_kernel(SYS_close, file);
  if (result >= 0) last_record_ = head.last_record;
  return std::min(result, 0L);
}

std::string UndoWriter::get_record_path(uint64_t number) const {
  return fmt::format("{}/{}-{}.record", directory_, barrier_count_, number);
}

uint64_t UndoWriter::find_free_number(uint64_t number) const {
  const auto is_taken = [this](uint64_t candidate) {
    return call_kernel(SYS_access, get_record_path(candidate).c_str(), F_OK) == 0;
  };
  uint64_t distance = 1;
  for (; is_taken(number + distance - 1); distance *= 2) number += distance;
  while ((distance /= 2) != 0) {
    if (is_taken(number + distance - 1)) number += distance;
  }
  return number;
}

bool UndoWriter::has_records(uint64_t barrier_count) const {
  revalidate_inode(AT_FDCWD, directory_.c_str());
  const std::string path = fmt::format("{}/{}-0.record", directory_, barrier_count);
  return call_kernel(SYS_access, path.c_str(), F_OK) == 0;
}

long UndoWriter::append_record(UndoPosition position, UndoRecord record) {
  if (const long result = last_record_ ? 0 : read_last_record()) return result;
  record.rank = rank_;
  record.previous = last_record_.value_or(UndoRecordId{});
  // The record must follow those of every change that the caller may have observed.
  uint64_t barrier_count = position.barrier_count;
  if (position.is_in_barrier && has_records(barrier_count + 1)) ++barrier_count;
  if (std::exchange(barrier_count_, barrier_count) != barrier_count) next_number_ = 0;
  if (std::ranges::all_of(record.bytes.get_view(),
                          [](std::byte byte) { return byte == std::byte{0}; }))
    record.zero_count = std::ssize(std::exchange(record.bytes, {}));
  const Bytes encoding = encode_value(record);
  uint64_t checksum = compute_record_checksum(encoding);
  const iovec segments[] = {{&checksum, sizeof checksum},
                            {const_cast<std::byte*>(encoding.data()), encoding.size()}};
  const std::string path =
      fmt::format("{}/{}-{}.temporary", directory_, barrier_count, generate_id());
  long result = write_and_close(open_entry(path.c_str(), O_WRONLY | O_EXCL), segments, 0);
  // link() is atomic on every shared file system, and a cached lookup only errs towards "free".
  while (result == 0) {
    result = call_kernel(SYS_link, path.c_str(), get_record_path(next_number_).c_str());
    if (result == 0) ++next_number_;
    if (result != -EEXIST) break;
    next_number_ = find_free_number(next_number_ + 1);
    result = 0;
  }
  call_kernel(SYS_unlink, path.c_str());
  if (result == 0) result = sync_journal();
  if (result != 0) return result;
  last_record_ = {barrier_count, next_number_};
  return write_head(offsetof(UndoHead, last_record), *last_record_);
}

std::string UndoWriter::get_created_mark_path(InodeIdentity identity) const {
  return fmt::format("{}/{}/{}-{}", directory_, kCreatedMarksName, identity.inode,
                     identity.birth_time_ns);
}

void UndoWriter::add_created_mark(const FileKey& key, const std::string& file_path,
                                  uint64_t barrier_count) const {
  const std::string path = get_created_mark_path(key.identity);
  const std::string target =
      std::to_string(barrier_count) + (key.identity.birth_time_ns == 0 ? file_path : "");
  if (call_kernel(SYS_symlink, target.c_str(), path.c_str()) != -ENOENT) return;
  call_kernel(SYS_mkdir, path.substr(0, path.rfind('/')).c_str(), S_IRWXU);
  call_kernel(SYS_symlink, target.c_str(), path.c_str());
}

std::optional<uint64_t> UndoWriter::find_created_mark(const FileKey& key) const {
  const std::string path = get_created_mark_path(key.identity);
  revalidate_inode(AT_FDCWD, path.substr(0, path.rfind('/')).c_str());
  std::string target(PATH_MAX, '\0');
  const long size = call_kernel(SYS_readlink, path.c_str(), target.data(), target.size());
  if (size <= 0) return std::nullopt;
  target.resize(size);
  const size_t path_offset = std::min(target.find('/'), target.size());
  const auto read_status = [](const char* directory, struct stat* status) {
    return call_kernel(SYS_stat, directory, status);
  };
  // The mark may be that of a file with the same inode number on another file system.
  const uint64_t device = find_ancestor_device(target.substr(path_offset), read_status);
  if (device != 0 && device != key.device) return std::nullopt;
  return parse_integer<uint64_t>({target.data(), path_offset});
}

void UndoWriter::remove_created_mark(InodeIdentity identity) const {
  call_kernel(SYS_unlink, get_created_mark_path(identity).c_str());
}

void UndoWriter::add_intent(UndoIntent intent, uint64_t barrier_count) {
  if (intents_path_.empty()) {
    intents_path_ =
        fmt::format("{}/{}-{}{}", directory_, barrier_count, generate_id(), kIntentsExtension);
  }
  intent.barrier_count = barrier_count;
  if (intent.identity.inode == 0 || intent.identity.birth_time_ns != 0) intent.path.clear();
  pending_intents_ += encode_intent(intent);
}

long UndoWriter::write_intents(bool is_durable) {
  if (pending_intents_.empty()) return 0;
  std::string text = std::exchange(pending_intents_, {});
  const iovec segment{text.data(), text.size()};
  long result = write_and_close(open_entry(intents_path_.c_str(), O_WRONLY | O_APPEND),
                                {&segment, 1}, -1, is_durable);
  if (result == 0 && is_durable && !std::exchange(is_intents_name_durable_, true))
    result = sync_journal();
  // An incomplete intent would hide the later ones.
  if (result != 0) close_intents();
  return result;
}

void UndoWriter::close_intents() {
  write_intents(/*is_durable=*/false);
  intents_path_.clear();
  is_intents_name_durable_ = false;
}

long UndoWriter::write_mark(uint64_t barrier_count, const char* extension,
                            const char* reason) const {
  std::array<char, PATH_MAX> path{};
  fmt::format_to_n(path.data(), path.size() - 1, "{}/{}-{}{}", directory_, barrier_count,
                   generate_id(), extension);
  long result = create_entry([&] { return call_kernel(SYS_symlink, reason, path.data()); });
  if (result == -ENOENT) return 0;
  // An empty file needs no block of a full disk.
  if (result != 0) result = call_kernel(SYS_mknod, path.data(), S_IFREG | 0600, 0);
  if (result == 0) result = sync_journal();
  // The publication of another job may have removed the journal meanwhile.
  if (result == -ENOENT) return 0;
  // The mark suffices on a full disk.
  if (result == 0) {
    write_head(extension == std::string_view(kUnorderedExtension)
                   ? offsetof(UndoHead, unordered_end)
                   : offsetof(UndoHead, incomplete_end),
               barrier_count + 1);
  }
  return result;
}

long UndoWriter::replicate_mark(uint64_t barrier_count, const char* extension, const char* reason,
                                bool (*is_cancelled)()) const {
  std::array<char, PATH_MAX> path{};
  char* const end =
      fmt::format_to_n(path.data(), path.size() / 2, "{}/{}", directory_, kMarkRequestsName).out;
  create_entry([&] { return call_kernel(SYS_mkdir, path.data(), S_IRWXU); });
  fmt::format_to(end, "/{}-{}{}", barrier_count, generate_id(), extension);
  const long result = call_kernel(SYS_symlink, reason, path.data());
  if (result != 0) return result == -ENOENT ? 0 : result;
  for (struct stat status{}; call_kernel(SYS_lstat, path.data(), &status) == 0 && !is_cancelled();)
    call_kernel(SYS_nanosleep, &kRequestPollInterval, nullptr);
  return 0;
}

bool UndoWriter::is_on_own_disk() const {
  struct statfs status {};
  return create_entry([&] { return call_kernel(SYS_statfs, directory_.c_str(), &status); }) == 0 &&
         is_host_local_file_system(status.f_type);
}

}  // namespace tidemark
