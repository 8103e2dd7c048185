#include "restart/paths/mount_table.h"

#include <algorithm>

#include "common/file_systems.h"
#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr int kMountPointIndex = 4;
// A backslash and three octal digits.
constexpr size_t kEscapeSize = 4;

std::string decode_mount_point(std::string_view text) {
  std::string path;
  while (!text.empty()) {
    const bool is_escape = text.front() == '\\' && text.size() >= kEscapeSize;
    path += is_escape ? static_cast<char>(parse_integer(text.substr(1, 3), 8)) : text.front();
    text.remove_prefix(is_escape ? kEscapeSize : 1);
  }
  return path;
}

}  // namespace

bool is_within_directory(std::string_view path, std::string_view directory) {
  return !directory.empty() && path.starts_with(directory) &&
         (path.size() == directory.size() || directory == "/" || path[directory.size()] == '/');
}

// By default, libfuse reports its node IDs as inode numbers, and assigns them in the order of the
// lookups. A FUSE file handle begins with the two halves of the node ID.
bool has_inode_numbers_per_mount(int descriptor, long type, uint64_t inode) {
  // SMB has the option noserverino, which the kernel may set by itself.
  if (type != kFuseMagic) return type == kCifsMagic || type == kSmb2Magic;
  struct {
    uint32_t size = sizeof words;
    int type = 0;
    std::array<uint32_t, 8> words{};
  } handle;
  int mount_id = 0;
  return call_kernel(SYS_name_to_handle_at, descriptor, "", &handle, &mount_id, AT_EMPTY_PATH) !=
             0 ||
         (uint64_t{handle.words[0]} << 32 | handle.words[1]) == inode;
}

unsigned long read_mount_id(int descriptor) {
  constexpr std::string_view kKey = "mnt_id:\t";
  std::array<char, 128> buffer{};
  const RawFile file(FixedMessage("/proc/self/fdinfo/{}", descriptor).get_text());
  call_kernel(SYS_read, file.get(), buffer.data(), buffer.size() - 1);
  const std::string_view text = buffer.data();
  const size_t index = text.find(kKey);
  return index == std::string_view::npos ? 0 : parse_integer(text.substr(index + kKey.size()));
}

MountTable::MountTable(std::string_view text) : mounts_{{"/"}} {
  while (!text.empty()) {
    std::string_view line = take_word(text, "\n");
    const unsigned long mount_id = parse_integer(take_word(line));
    for (int index = 1; index < kMountPointIndex; ++index) take_word(line);
    std::string path = decode_mount_point(take_word(line));
    while (!line.empty() && take_word(line) != "-") continue;
    const std::string_view type = take_word(line);
    mounts_.push_back({std::move(path), type == "autofs" || is_shared_file_system(type), mount_id});
  }
}

const MountTable::Mount& MountTable::find_mount(std::string_view path) const {
  const Mount* result = &mounts_.front();
  // A later mount hides an earlier one at the same path.
  for (const Mount& mount : mounts_) {
    if (mount.path.size() >= result->path.size() && is_within_directory(path, mount.path)) {
      result = &mount;
    }
  }
  return *result;
}

const MountTable::Mount* MountTable::find_mount_by_id(unsigned long mount_id) const {
  const auto mount = std::ranges::find(mounts_, mount_id, &Mount::mount_id);
  return mount_id != 0 && mount != mounts_.end() ? &*mount : nullptr;
}

bool MountTable::has_shared_mount_within(std::string_view directory) const {
  return std::ranges::any_of(mounts_, [&](const Mount& mount) {
    return mount.may_be_shared && is_within_directory(mount.path, directory);
  });
}

}  // namespace tidemark
