#include "snapshot/used_files.h"

#include <fmt/format.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "common/file_systems.h"
#include "common/files.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// The system itself changes these.
constexpr std::array kSystemPrefixes{"/proc/", "/sys/", "/dev/", "/etc/", "/run/", "/var/lib/sss/"};
constexpr std::array kUserPrefixes{"/dev/shm/", "/run/media/", "/run/user/"};

bool is_system_path(const std::string& path) {
  const auto has_prefix = [&](const char* prefix) { return path.starts_with(prefix); };
  return std::ranges::any_of(kSystemPrefixes, has_prefix) &&
         std::ranges::none_of(kUserPrefixes, has_prefix);
}

void add_use(std::map<std::string, FileUse>& uses, const std::string& path, FileUse use) {
  if (is_system_path(path)) return;
  FileUse& known_use = uses[path];
  known_use = std::max(known_use, use);
}

void read_used_paths(const fs::path& path, std::map<std::string, FileUse>& uses) {
  std::ifstream file(path);
  for (std::string entry; std::getline(file, entry, '\0');) {
    if (entry.size() > 1 && entry[1] == '/') add_use(uses, entry.substr(1), FileUse{entry[0]});
  }
  if (!file.eof()) {
    throw std::runtime_error(
        fmt::format("{}, the list of a rank's files, could not be written or read", path.string()));
  }
}

}  // namespace

bool is_host_local_path(fs::path path) {
  struct statfs status {};
  while (::statfs(path.c_str(), &status) != 0 && path.has_relative_path())
    path = path.parent_path();
  return is_host_local_file_system(status.f_type);
}

std::map<std::string, FileUse> list_used_files(const UndoDirectory& journal,
                                               const ImageSet& images) {
  revalidate_directory(journal.get_path());
  std::map<std::string, FileUse> named_uses;
  for (const RankImage& image : images.images) {
    read_used_paths(
        journal.get_path() / fmt::format("{}{}", kUsedPathsPrefix, to_index(image.rank)),
        named_uses);
  }
  std::map<std::string, FileUse> uses;
  for (const auto& [name, use] : named_uses) {
    std::error_code error;
    const fs::path path = fs::weakly_canonical(name, error);
    if (error) continue;
    // An update of the installation is no change of an input.
    const bool is_installed = use == FileUse::input && ::access(path.c_str(), W_OK) != 0 &&
                              path.native().starts_with("/usr/");
    if (!is_installed) add_use(uses, path, use);
    if (use != FileUse::tree) continue;
    for (fs::recursive_directory_iterator entry(path, fs::directory_options::skip_permission_denied,
                                                error);
         !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
      add_use(uses, entry->path(), FileUse::output);
    }
  }
  return uses;
}

}  // namespace tidemark
