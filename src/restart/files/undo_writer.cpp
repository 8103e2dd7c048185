#include "restart/files/undo_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <climits>

#include "restart/descriptors/file_repair.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

uint64_t generate_id() {
  uint64_t id = 0;
  call_kernel(SYS_getrandom, &id, sizeof id, 0);
  return id;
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
  const long directory_result = call_kernel(SYS_mkdir, directory_.c_str(), S_IRWXU);
  return directory_result == 0 || directory_result == -EEXIST ? create() : directory_result;
}

long UndoWriter::sync_journal() const {
  const long directory = call_kernel(SYS_open, directory_.c_str(), O_RDONLY | O_CLOEXEC);
  if (directory < 0) return directory;
  const long result = call_kernel(SYS_fsync, directory);
  call_kernel(SYS_close, directory);
  // Some shared file systems change directories synchronously, and refuse this call.
  return result == -EINVAL ? 0 : result;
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

long UndoWriter::append_record(UndoPosition position, const UndoRecord& record) {
  // The record must follow those of every change that the caller may have observed.
  uint64_t barrier_count = position.barrier_count;
  if (position.is_in_barrier && has_records(barrier_count + 1)) ++barrier_count;
  if (std::exchange(barrier_count_, barrier_count) != barrier_count) next_number_ = 0;
  const Bytes encoding = encode_value(record);
  uint64_t checksum = compute_record_checksum(encoding);
  const iovec segments[] = {{&checksum, sizeof checksum},
                            {const_cast<std::byte*>(encoding.data()), encoding.size()}};
  const std::string path =
      fmt::format("{}/{}-{}.temporary", directory_, barrier_count, generate_id());
  const long file = create_entry([&] {
    return call_kernel(SYS_open, path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  });
  if (file < 0) return file;
  long result =
      write_segments(static_cast<int>(file), segments, sizeof checksum + encoding.size(), 0);
  if (result == 0) result = call_kernel(SYS_fsync, file);
  call_kernel(SYS_close, file);
  // link() is atomic on every shared file system, and a cached lookup only errs towards "free".
  while (result == 0) {
    result = call_kernel(SYS_link, path.c_str(), get_record_path(next_number_).c_str());
    if (result == 0) ++next_number_;
    if (result != -EEXIST) break;
    next_number_ = find_free_number(next_number_ + 1);
    result = 0;
  }
  call_kernel(SYS_unlink, path.c_str());
  return result == 0 ? sync_journal() : result;
}

long UndoWriter::link_file(uint64_t barrier_count, const std::string& path,
                           std::string& link_name) const {
  link_name = fmt::format("{}-{}.link", barrier_count, generate_id());
  const std::string link_path = directory_ + "/" + link_name;
  return create_entry([&] { return call_kernel(SYS_link, path.c_str(), link_path.c_str()); });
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
  return result == 0 ? sync_journal() : result;
}

}  // namespace tidemark
