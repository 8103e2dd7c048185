#include "node/snapshots/stored_runtime.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/stat.h>

#include "common/checksum.h"
#include "common/files.h"
#include "common/subprocess.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

Mapping map_file(const FileDescriptor& file) {
  const off_t size = check_system_call(::lseek(file.get(), 0, SEEK_END), "lseek");
  return {static_cast<size_t>(size), PROT_READ, MAP_PRIVATE, file.get()};
}

std::vector<fs::path> list_loaded_libraries() {
  std::vector<fs::path> paths;
  ::dl_iterate_phdr(
      [](dl_phdr_info* library, size_t, void* result) {
        static_cast<std::vector<fs::path>*>(result)->emplace_back(library->dlpi_name);
        return 0;
      },
      &paths);
  return paths;
}

fs::path get_directory(const fs::path& snapshot_directory, uint64_t build_id) {
  return snapshot_directory / fmt::format("runtime-{:016x}", build_id);
}

}  // namespace

StoredRuntime::StoredRuntime() {
  const fs::path executable = get_own_executable();
  const fs::path prefix = executable.parent_path().parent_path();
  add_file(prefix, executable);
  add_file(prefix, get_trial_program());
  for (const char* path : {TIDEMARK_LIBRARY_PATHS}) add_file(prefix, prefix / path);
  // The loader finds the libraries of a self-contained installation through $ORIGIN.
  for (const fs::path& path : list_loaded_libraries()) {
    if (path.native().starts_with(executable.parent_path().native() + "/"))
      add_file(prefix, path.lexically_normal());
  }
}

void StoredRuntime::add_file(const fs::path& prefix, const fs::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() >= 0) files_[path.lexically_relative(prefix)] = std::move(file);
}

uint64_t StoredRuntime::get_build_id() const {
  const std::scoped_lock lock(mutex_);
  if (!build_id_) {
    uint64_t checksum = 0;
    for (const auto& [path, file] : files_) {
      const Mapping contents = map_file(file);
      checksum = compute_checksum(contents.data(), contents.size(), checksum);
    }
    build_id_ = checksum;
  }
  return *build_id_;
}

std::string StoredRuntime::describe_continuation(const fs::path& snapshot_directory,
                                                 uint64_t build_id) {
  const fs::path directory = get_directory(snapshot_directory, build_id);
  // It follows no symbolic link, which could name any other directory of this user.
  struct stat status {};
  if (::lstat(directory.c_str(), &status) != 0)
    return fmt::format("{} is missing on {}", directory.string(), get_host_name());
  if (!is_private_directory(status)) {
    return fmt::format("do not use {}, which has owner {} and mode {:04o}", directory.string(),
                       status.st_uid, status.st_mode & ALLPERMS);
  }
  check_system_call(::stat(snapshot_directory.c_str(), &status), snapshot_directory);
  if ((status.st_uid == 0 || status.st_uid == ::geteuid()) &&
      ((status.st_mode & (S_IWGRP | S_IWOTH)) == 0 || (status.st_mode & S_ISVTX) != 0)) {
    return "repeat the command with " + (directory / "bin/tidemark").string();
  }
  return fmt::format(
      "other users can replace its copy in {}, so make that directory writable only by its owner, "
      "and repeat this command",
      snapshot_directory.string());
}

uint64_t StoredRuntime::store_files(const fs::path& snapshot_directory) const {
  const uint64_t build_id = get_build_id();
  const fs::path directory = get_directory(snapshot_directory, build_id);
  create_private_directory(directory);
  for (const auto& [path, file] : files_) {
    if (fs::exists(directory / path)) continue;
    create_durable_directories((directory / path).parent_path(), S_IRWXU);
    const Mapping contents = map_file(file);
    publish_file(directory / path,
                 std::string_view(reinterpret_cast<const char*>(contents.data()), contents.size()),
                 {.mode = 0700, .can_replace = false, .is_durable = true});
  }
  return build_id;
}

}  // namespace tidemark
