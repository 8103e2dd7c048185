#include "common/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <random>

#include "common/posix.h"

namespace tidemark {

namespace fs = std::filesystem;

namespace {

fs::path generate_temporary_path(const fs::path& path) {
  return fmt::format("{}.{:08x}", path.string(), std::random_device()());
}

uid_t read_owner(const FileDescriptor& file, const fs::path& path) {
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), path);
  return status.st_uid;
}

// A file server may map this user to another one, as NFS does for root.
uid_t read_owner_of_new_file(const fs::path& sibling_path) {
  const fs::path path = generate_temporary_path(sibling_path);
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), path));
  const uid_t owner = read_owner(file, path);
  ::unlink(path.c_str());
  return owner;
}

}  // namespace

void write_bytes(int descriptor, std::span<const std::byte> bytes, const std::string& description) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(descriptor, bytes.data(), bytes.size()));
    bytes = bytes.subspan(check_system_call(size, description));
  }
}

void write_text(int descriptor, std::string_view text, const std::string& description) {
  write_bytes(descriptor, std::as_bytes(std::span(text)), description);
}

bool publish_file(const fs::path& path, const std::function<void(int)>& write_contents,
                  const PublishOptions& options) {
  const std::string description = "writing " + path.string();
  fs::path temporary_path = options.temporary_path;
  if (temporary_path.empty()) temporary_path = generate_temporary_path(path);
  FileDescriptor file(check_system_call(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, options.mode),
      description));
  bool is_published = true;
  try {
    write_contents(file.get());
    if (options.is_durable) check_system_call(::fsync(file.get()), description);
    // An NFS client sends the contents, and reports write errors, when the file is closed.
    check_system_call(::close(file.release()), description);
    if (options.can_replace) {
      check_system_call(::rename(temporary_path.c_str(), path.c_str()), description);
    } else {
      is_published = ::link(temporary_path.c_str(), path.c_str()) == 0;
      if (!is_published && errno != EEXIST) check_system_call(-1, description);
      ::unlink(temporary_path.c_str());
    }
  } catch (...) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  if (options.is_durable) sync_directory(fs::absolute(path).parent_path());
  return is_published;
}

bool publish_file(const fs::path& path, std::string_view contents, const PublishOptions& options) {
  const auto write_contents = [&](int descriptor) {
    write_text(descriptor, contents, "writing " + path.string());
  };
  return publish_file(path, write_contents, options);
}

void sync_directory(const fs::path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
  // Only a rollback meets a directory that it can write to, but not read. A shared file system
  // changes that synchronously, and a resume after a reboot trusts no file on the host's own disk.
  if (directory.get() < 0 && errno == EACCES) return;
  check_system_call(directory.get(), path);
  // EINVAL: the file system has no such operation for directories.
  if (::fsync(directory.get()) != 0 && errno != EINVAL) check_system_call(-1, path);
}

void create_durable_directories(const fs::path& path, mode_t mode) {
  if (fs::is_directory(path)) return;
  const fs::path parent = fs::absolute(path).parent_path();
  create_durable_directories(parent, mode);
  if (::mkdir(path.c_str(), mode) != 0) {
    const std::error_code error(errno, std::generic_category());
    if (!fs::is_directory(path)) throw fs::filesystem_error("cannot create directory", path, error);
  }
  sync_directory(parent);
}

bool is_private_directory(const struct stat& status) {
  return S_ISDIR(status.st_mode) && status.st_uid == ::geteuid() &&
         (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

void create_private_directory(const fs::path& path) { open_private_directory(path); }

FileDescriptor open_private_directory(const fs::path& path) {
  const std::string description = "creating directory " + path.string();
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) check_system_call(-1, description);
  FileDescriptor directory(
      check_system_call(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC), description));
  struct stat status {};
  check_system_call(::fstat(directory.get(), &status), description);
  if (is_private_directory(status)) return directory;
  throw std::system_error(
      EEXIST, std::generic_category(),
      fmt::format("{} has owner {} and mode {:04o}; expected a directory that only user {} can "
                  "write to",
                  path.string(), status.st_uid, status.st_mode & ALLPERMS, ::geteuid()));
}

FileDescriptor open_own_file(const fs::path& path, int flags) {
  // O_NONBLOCK keeps a FIFO from blocking the call.
  FileDescriptor file(check_system_call(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC | flags, 0600),
      path));
  check_system_call(::fcntl(file.get(), F_SETFL, flags), path);
  const uid_t owner = read_owner(file, path);
  if (owner == ::geteuid() || owner == read_owner_of_new_file(path)) return file;
  throw std::system_error(EEXIST, std::generic_category(),
                          fmt::format("{} belongs to user {}", path.string(), owner));
}

void revalidate_directory(const fs::path& path) {
  // Close-to-open consistency: opening fetches the attributes on which the cached entries depend.
  const FileDescriptor directory(::open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
}

std::string get_host_name() {
  utsname names{};
  check_system_call(::uname(&names), "uname");
  return names.nodename;
}

}  // namespace tidemark
