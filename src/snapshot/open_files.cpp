#include "snapshot/open_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>

#include "common/posix.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr std::array kSystemPrefixes{"/proc/", "/sys/", "/run/", "/var/lib/sss/"};

std::optional<OpenFile> describe_file(const std::string& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return std::nullopt;
  }
  return OpenFile{path, status.stx_ino, static_cast<int64_t>(status.stx_size),
                  status.stx_mtime.tv_sec * 1'000'000'000 + status.stx_mtime.tv_nsec};
}

}  // namespace

std::vector<OpenFile> list_open_files(pid_t process_id) {
  std::vector<OpenFile> files;
  std::error_code error;
  for (const auto& link : fs::directory_iterator(fmt::format("/proc/{}/fd", process_id), error)) {
    if (std::stoi(link.path().filename()) >= kFirstLibraryDescriptor) continue;
    const std::string path = fs::read_symlink(link, error);
    const auto has_prefix = [&](const char* prefix) { return path.starts_with(prefix); };
    if (!path.starts_with('/') || std::ranges::any_of(kSystemPrefixes, has_prefix)) continue;
    if (std::optional<OpenFile> file = describe_file(path)) files.push_back(std::move(*file));
  }
  return files;
}

bool has_file_changed(const OpenFile& file) {
  const std::optional<OpenFile> present = describe_file(file.path);
  return present && present->inode == file.inode && *present != file;
}

}  // namespace tidemark
