#include "snapshot/rollback_backup.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <climits>

#include "common/checksum.h"
#include "common/files.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// Of the suffix that makes the name of a backup unique.
constexpr size_t kMaxIndexLength = 11;

bool is_on_same_device(const fs::path& first, const fs::path& second) {
  struct stat first_status {};
  struct stat second_status {};
  return ::stat(first.c_str(), &first_status) == 0 && ::stat(second.c_str(), &second_status) == 0 &&
         first_status.st_dev == second_status.st_dev;
}

// Returns an unused path below `directory`, whose last name has `suffix`.
fs::path prepare_backup_path(const fs::path& directory, const std::string& path,
                             const std::string& suffix) {
  fs::path relative_path = fs::path(path + suffix).relative_path();
  const auto is_long = [](const fs::path& name) {
    return name.native().size() > NAME_MAX - kMaxIndexLength;
  };
  if (std::ranges::any_of(relative_path, is_long) ||
      fs::absolute(directory / relative_path).native().size() > PATH_MAX - NAME_MAX) {
    const fs::path name =
        fmt::format("long-path-{:016x}", compute_checksum(path.data(), path.size(), 0));
    create_durable_directories(directory / name);
    publish_file(directory / name / "path", path, {.is_durable = true});
    relative_path = name / ("contents" + suffix);
  }
  fs::path backup_path = directory;
  // A name may have been a file and a directory, or several files.
  for (auto name = relative_path.begin(); name != relative_path.end(); ++name) {
    create_durable_directories(backup_path);
    const bool is_last = std::next(name) == relative_path.end();
    backup_path /= *name;
    for (unsigned index = 1; fs::exists(fs::symlink_status(backup_path)) &&
                             (is_last || !fs::is_directory(fs::symlink_status(backup_path)));
         ++index) {
      backup_path.replace_filename(fmt::format("{}.{}", name->string(), index));
    }
  }
  return backup_path;
}

// Zeros become holes.
void copy_bytes(const fs::path& path, FileRange range, const fs::path& backup_path) {
  const FileDescriptor source = open_job_file(path, O_RDONLY);
  const FileDescriptor target(check_system_call(
      ::open(backup_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), backup_path));
  for (int64_t offset = range.begin; offset < range.end; offset += kJobFileReadSize) {
    const std::vector<std::byte> bytes =
        read_job_file(source, {offset, std::min(offset + kJobFileReadSize, range.end)}, path);
    if (std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{0}; })) continue;
    check_system_call(::lseek(target.get(), offset - range.begin, SEEK_SET), backup_path);
    write_bytes(target.get(), bytes, backup_path);
  }
  check_system_call(::ftruncate(target.get(), range.end - range.begin), backup_path);
  check_system_call(::fsync(target.get()), backup_path);
}

}  // namespace

RollbackBackup::RollbackBackup(const fs::path& snapshot_directory, uint64_t barrier_count,
                               std::function<bool(const fs::path&)> is_replaced)
    : snapshot_directory_(snapshot_directory),
      name_(fmt::format("{:%Y%m%dT%H%M%SZ}-to-barrier-{}", fmt::gmtime(std::time(nullptr)),
                        barrier_count)),
      is_replaced_(std::move(is_replaced)) {}

std::string RollbackBackup::describe_directories() const {
  return fmt::format("{}", fmt::join(directories_, " and "));
}

fs::path RollbackBackup::select_nearby_directory(const fs::path& path) const {
  fs::path directory = path.parent_path();
  for (fs::path ancestor = directory; ancestor.has_relative_path();
       ancestor = ancestor.parent_path()) {
    if (is_replaced_(ancestor)) directory = ancestor.parent_path();
  }
  return directory;
}

void RollbackBackup::store_backup_in(const fs::path& directory, const std::string& path,
                                     const std::string& suffix, const Store& store) {
  create_private_directory(directory);
  sync_directory(directory.parent_path());
  const fs::path backup_path = prepare_backup_path(directory / name_, path, suffix);
  directories_.insert(directory / name_);
  try {
    store(backup_path);
  } catch (const std::system_error&) {
    std::error_code ignored_error;
    if (fs::exists(fs::symlink_status(path))) fs::remove_all(backup_path, ignored_error);
    throw;
  }
  sync_directory(backup_path.parent_path());
}

void RollbackBackup::store_backup(const fs::path& path, const std::string& suffix, int64_t size,
                                  const Store& store) {
  const bool has_alternative = !is_on_same_device(path.parent_path(), snapshot_directory_);
  // The job's next snapshots need space too.
  if (!has_alternative ||
      static_cast<uintmax_t>(size) <= fs::space(snapshot_directory_).available / 2) {
    try {
      return store_backup_in(snapshot_directory_ / "rolled-back", path, suffix, store);
    } catch (const std::system_error& error) {
      if (!has_alternative || (error.code().value() != ENOSPC && error.code().value() != EDQUOT))
        throw;
    }
  }
  store_backup_in(select_nearby_directory(path) / "tidemark-rolled-back", path, suffix, store);
}

void RollbackBackup::copy_range(const fs::path& path, FileRange range) {
  if (range.begin >= range.end) return;
  store_backup(path, fmt::format(".from-byte-{}", range.begin), range.end - range.begin,
               [&](const fs::path& backup_path) { copy_bytes(path, range, backup_path); });
}

void RollbackBackup::move_file(const fs::path& path) {
  const std::optional<struct statx> status = find_present_status(path);
  if (!status) return;
  const auto size = static_cast<int64_t>(status->stx_size);
  // The rename changes a directory's entry "..".
  if (S_ISDIR(status->stx_mode)) fs::permissions(path, fs::perms::owner_all, fs::perm_options::add);
  // The contents remain under another name.
  bool needs_removal = !S_ISDIR(status->stx_mode) && status->stx_nlink > 1;
  const auto store = [&](const fs::path& backup_path) {
    if (::rename(path.c_str(), backup_path.c_str()) == 0) return;
    if (errno != EXDEV)
      check_system_call(-1, fmt::format("moving {} to its backup", path.string()));
    needs_removal = true;
    if (S_ISREG(status->stx_mode)) return copy_bytes(path, {0, size}, backup_path);
    if (!S_ISDIR(status->stx_mode) && !S_ISLNK(status->stx_mode)) return;
    fs::copy(path, backup_path, fs::copy_options::recursive | fs::copy_options::copy_symlinks);
    check_system_call(::syncfs(open_job_file(backup_path.parent_path(), O_RDONLY).get()),
                      backup_path);
  };
  if (!needs_removal) store_backup(path, "", size, store);
  if (needs_removal) fs::remove_all(path);
  sync_directory(path.parent_path());
}

}  // namespace tidemark
