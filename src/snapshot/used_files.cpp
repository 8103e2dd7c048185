#include "snapshot/used_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <deque>
#include <fstream>

#include "common/file_systems.h"
#include "common/files.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kMaxLinkCount = 40;
// The system itself changes these.
constexpr std::array kSystemPrefixes{"/proc/", "/sys/", "/dev/", "/etc/", "/run/", "/var/lib/sss/"};
constexpr std::array kUserPrefixes{"/dev/shm/", "/run/media/", "/run/user/"};

bool is_system_path(const std::string& path) {
  const auto has_prefix = [&](const char* prefix) { return path.starts_with(prefix); };
  return std::ranges::any_of(kSystemPrefixes, has_prefix) &&
         std::ranges::none_of(kUserPrefixes, has_prefix);
}

// An update of the installation is no change of an input.
bool is_installed_path(const fs::path& path) {
  return path.native().starts_with("/usr/") && ::access(path.c_str(), W_OK) != 0;
}

void add_use(std::map<std::string, FileUse>& uses, const std::string& path, FileUse use) {
  if (is_system_path(path)) return;
  FileUse& known_use = uses[path];
  known_use = std::max(known_use, use);
}

fs::path get_list_path(const UndoDirectory& journal, uint64_t barrier_count, Rank rank) {
  return journal.get_path() / fmt::format("{}-{}.paths", barrier_count, to_index(rank));
}

void read_used_paths(const fs::path& path, std::map<std::string, FileUse>& uses) {
  std::ifstream file(path);
  for (std::string entry; std::getline(file, entry, '\0');) {
    if (entry.size() > 1 && entry[1] == '/') add_use(uses, entry.substr(1), FileUse{entry[0]});
  }
  if (!file.eof()) {
    throw std::runtime_error(
        fmt::format("{}, the list of a rank's files, could not be read", path.string()));
  }
}

// Returns `name` without symbolic links, and adds each of those to `uses`. It need not exist.
fs::path resolve_links(const fs::path& name, std::map<std::string, FileUse>& uses) {
  fs::path path;
  std::deque<fs::path> components(name.begin(), name.end());
  for (unsigned link_count = 0; !components.empty() && link_count <= kMaxLinkCount;) {
    const fs::path component = std::move(components.front());
    components.pop_front();
    if (component.empty() || component == ".") continue;
    path = component == ".." ? path.parent_path() : path / component;
    // The links in /proc depend on the process.
    if (path == "/proc") break;
    std::error_code error;
    const fs::path target = fs::read_symlink(path, error);
    if (error) continue;
    if (path.parent_path() != "/" && !is_installed_path(path)) add_use(uses, path, FileUse::input);
    ++link_count;
    path = path.parent_path();
    components.insert(components.begin(), target.begin(), target.end());
  }
  return path;
}

}  // namespace

bool is_host_local_path(fs::path path) {
  struct statfs status {};
  while (::statfs(path.c_str(), &status) != 0 && path.has_relative_path())
    path = path.parent_path();
  return is_host_local_file_system(status.f_type);
}

void store_used_paths(const UndoDirectory& journal, uint64_t barrier_count, Rank rank,
                      const std::string& used_paths) {
  if (!fs::exists(journal.get_path())) journal.create_directory();
  const File file(get_list_path(journal, barrier_count, rank), O_WRONLY | O_CREAT | O_TRUNC);
  file.append_bytes(std::as_bytes(std::span(used_paths)));
  // NFS reports an error only here.
  file.sync_to_disk();
}

std::map<std::string, FileUse> list_used_files(const UndoDirectory& journal, uint64_t barrier_count,
                                               const ImageSet& images) {
  revalidate_directory(journal.get_path());
  std::map<std::string, FileUse> named_uses;
  for (const RankImage& image : images.images) {
    read_used_paths(get_list_path(journal, barrier_count, image.rank), named_uses);
  }
  std::map<std::string, FileUse> uses;
  for (const auto& [name, use] : named_uses) {
    const fs::path path = resolve_links(name, uses);
    if (use != FileUse::input || !is_installed_path(path)) add_use(uses, path, use);
    // A renamed link to a directory is not that directory.
    std::error_code error;
    if (use != FileUse::tree || fs::is_symlink(name, error)) continue;
    for (fs::recursive_directory_iterator entry(path, fs::directory_options::skip_permission_denied,
                                                error);
         !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
      add_use(uses, entry->path(), FileUse::output);
    }
  }
  return uses;
}

}  // namespace tidemark
