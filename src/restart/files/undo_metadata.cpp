#include "restart/files/undo_metadata.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>

#include "restart/descriptors/file_repair.h"
#include "restart/descriptors/renamed_nfs_files.h"
#include "restart/files/undo_writer.h"
#include "restart/system/proc_files.h"

namespace tidemark {

FileKey read_file_key(int descriptor) {
  struct statx status {};
  call_kernel(SYS_statx, descriptor, "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status);
  FileKey key{makedev(status.stx_dev_major, status.stx_dev_minor), get_inode_identity(status)};
  if (const uint64_t handle_hash = hash_nfs_handle(descriptor))
    key.identity.birth_time_ns = static_cast<int64_t>(handle_hash);
  return key;
}

FileKey read_file_key(const std::string& path) {
  const long handle = call_kernel(SYS_open, path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC);
  const FileKey key = read_file_key(static_cast<int>(handle));
  call_kernel(SYS_close, handle);
  return key;
}

bool is_empty_directory(const std::string& path) {
  bool is_empty = true;
  return for_each_entry(path.c_str(),
                        [&](std::string_view name) { is_empty &= name == "." || name == ".."; }) &&
         is_empty;
}

std::map<std::string, std::string> read_extended_attributes(const std::string& path) {
  std::map<std::string, std::string> attributes;
  std::string names(XATTR_LIST_MAX, '\0');
  names.resize(std::max(call_kernel(SYS_llistxattr, path.c_str(), names.data(), names.size()), 0L));
  for (const char* name = names.c_str(); name < names.data() + names.size();
       name += std::strlen(name) + 1) {
    std::string value(XATTR_SIZE_MAX, '\0');
    const long size = call_kernel(SYS_lgetxattr, path.c_str(), name, value.data(), value.size());
    if (size >= 0) attributes[name] = value.substr(0, size);
  }
  return attributes;
}

long compute_file_checksums(int descriptor, UndoRecord& record) {
  // read_bytes() grants the owner access for a moment, but the node that compares them does not.
  if (call_kernel(SYS_access, record.path.c_str(), R_OK) == -EACCES) return 0;
  std::vector<uint64_t> checksums;
  std::vector<std::byte> bytes;
  for (int64_t offset = 0; offset < record.file_size; offset += kFileChunkSize) {
    const long result =
        read_bytes(descriptor, offset, std::min(kFileChunkSize, record.file_size - offset), bytes);
    if (result < 0) return result == -EACCES ? 0 : result;
    checksums.push_back(compute_checksum(bytes.data(), bytes.size(), 0));
  }
  record.checksums = std::move(checksums);
  return 0;
}

std::vector<uint64_t> compute_name_checksums(const std::string& path) {
  std::vector<uint64_t> checksums;
  for (std::vector<std::string> directories{path}; !directories.empty();) {
    const std::string directory = std::move(directories.back());
    directories.pop_back();
    revalidate_inode(AT_FDCWD, directory.c_str());
    for_each_typed_entry(directory.c_str(), [&](std::string_view name, unsigned char type) {
      if (name == "." || name == "..") return;
      std::string entry_path = fmt::format("{}/{}", directory, name);
      checksums.push_back(compute_name_checksum(std::string_view(entry_path).substr(path.size())));
      struct stat status {};
      if (type == DT_UNKNOWN) call_kernel(SYS_lstat, entry_path.c_str(), &status);
      if (type == DT_DIR || S_ISDIR(status.st_mode)) directories.push_back(std::move(entry_path));
    });
  }
  std::ranges::sort(checksums);
  return checksums;
}

}  // namespace tidemark
