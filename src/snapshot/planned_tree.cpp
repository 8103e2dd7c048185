#include "snapshot/planned_tree.h"

#include <fcntl.h>
#include <unistd.h>

#include <climits>

#include "common/files.h"
#include "common/nfs_handle.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

// The path of an entry of a deeper directory may exceed PATH_MAX.
constexpr size_t kMaxListedPathSize = PATH_MAX - NAME_MAX - 1;

}  // namespace

bool PlannedFile::has_identity(InodeIdentity identity) const {
  return std::ranges::any_of(identities,
                             [&](InodeIdentity own) { return is_same_identity(own, identity); });
}

PlannedTree::PlannedTree(const std::vector<RecreatedFile>& recreated_files) {
  for (const RecreatedFile& file : recreated_files) originals_.emplace(file.copy, file.original);
  root_ = load_file("/");
}

std::vector<InodeIdentity> PlannedTree::list_originals(InodeIdentity identity) const {
  std::vector<InodeIdentity> identities{identity};
  for (size_t index = 0; index < identities.size(); ++index) {
    for (auto [next, end] = originals_.equal_range(identities[index]); next != end; ++next) {
      if (std::ranges::count(identities, next->second) == 0) identities.push_back(next->second);
    }
  }
  return identities;
}

PlannedFile& PlannedTree::create_file(uint32_t type, InodeIdentity identity) {
  PlannedFile& file = files_.emplace_back();
  file.type = type;
  file.identities = list_originals(identity);
  for (const InodeIdentity original : file.identities)
    files_by_inode_.emplace(original.inode, &file);
  return file;
}

PlannedFile* PlannedTree::load_file(const fs::path& present_path) {
  const std::optional<struct statx> status = find_present_status(present_path);
  if (!status) return nullptr;
  const uint32_t type = status->stx_mode & S_IFMT;
  for (auto [next, end] = files_by_inode_.equal_range(status->stx_ino);
       type != S_IFDIR && status->stx_nlink > 1 && next != end; ++next) {
    const struct statx& known = next->second->present_status;
    if (known.stx_ino == status->stx_ino && known.stx_dev_major == status->stx_dev_major &&
        known.stx_dev_minor == status->stx_dev_minor) {
      return next->second;
    }
  }
  PlannedFile& file = create_file(type, get_inode_identity(*status));
  file.size = static_cast<int64_t>(status->stx_size);
  file.link_count = status->stx_nlink;
  file.present_path = present_path;
  file.present_status = *status;
  if (type == S_IFLNK) file.link_target = fs::read_symlink(present_path);
  return &file;
}

PlannedFile* PlannedTree::find_entry(PlannedFile& directory, const std::string& name) {
  const auto [entry, is_new] = directory.entries.try_emplace(name, nullptr);
  if (is_new && !directory.present_path.empty()) {
    entry->second = load_file(directory.present_path / name);
    if (entry->second != nullptr) entry->second->names.emplace(&directory, name);
  }
  return entry->second;
}

PlannedFile* PlannedTree::find_file(const fs::path& path) {
  if (!path.has_relative_path()) return root_;
  PlannedFile* const directory = find_directory(path.parent_path());
  return directory != nullptr ? find_entry(*directory, path.filename()) : nullptr;
}

PlannedFile* PlannedTree::find_directory(const fs::path& path) {
  PlannedFile* file = find_file(path);
  if (file != nullptr && file->type == S_IFLNK) file = find_entry(*file, ".");
  return file != nullptr && file->type == S_IFDIR ? file : nullptr;
}

fs::path PlannedTree::find_known_name(InodeIdentity identity) const {
  for (auto [next, end] = files_by_inode_.equal_range(identity.inode); next != end; ++next) {
    const PlannedFile* file = next->second;
    if (file->type == S_IFDIR || !file->has_identity(identity)) continue;
    std::string path;
    for (; !file->names.empty(); file = file->names.begin()->first)
      path.insert(0, "/" + file->names.begin()->second);
    if (file == root_) return path;
  }
  return {};
}

bool PlannedTree::is_empty(const PlannedFile& directory) const {
  if (std::ranges::any_of(directory.entries, [](const auto& entry) { return entry.second; }))
    return false;
  if (directory.present_path.empty()) return true;
  revalidate_directory(directory.present_path);
  const fs::directory_iterator entries(directory.present_path,
                                       fs::directory_options::skip_permission_denied);
  return std::all_of(begin(entries), end(entries), [&](const fs::directory_entry& entry) {
    return directory.entries.contains(entry.path().filename());
  });
}

fs::path PlannedTree::find_unexpected_file(
    PlannedFile& directory, const std::function<bool(const std::string&)>& is_expected) {
  for (std::vector directories{std::pair(&directory, std::string())}; !directories.empty();) {
    const auto [parent, prefix] = std::move(directories.back());
    directories.pop_back();
    // Only a directory or an unexpected name needs a lookup.
    if (!parent->present_path.empty() &&
        parent->present_path.native().size() < kMaxListedPathSize) {
      revalidate_directory(parent->present_path);
      for (const fs::directory_entry& entry : fs::directory_iterator(
               parent->present_path, fs::directory_options::skip_permission_denied)) {
        const std::string name = entry.path().filename();
        if (!is_expected(fmt::format("{}/{}", prefix, name)) ||
            (!entry.is_symlink() && entry.is_directory())) {
          find_entry(*parent, name);
        }
      }
    }
    for (const auto& [name, file] : parent->entries) {
      if (file == nullptr) continue;
      std::string path = fmt::format("{}/{}", prefix, name);
      if (!file->present_path.empty() && !is_expected(path)) return file->present_path;
      if (file->type == S_IFDIR) directories.emplace_back(file, std::move(path));
    }
  }
  return {};
}

void PlannedTree::remove_renamed_nfs_files(PlannedFile& directory,
                                           const std::set<uint64_t>& handle_hashes,
                                           std::vector<fs::path>& paths) {
  if (handle_hashes.empty() || directory.present_path.empty() ||
      std::exchange(directory.is_searched, true)) {
    return;
  }
  revalidate_directory(directory.present_path);
  for (const fs::directory_entry& entry : fs::directory_iterator(
           directory.present_path, fs::directory_options::skip_permission_denied)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(".nfs")) continue;
    const FileDescriptor file(::open(entry.path().c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (!handle_hashes.contains(compute_nfs_handle_hash(file.get(), ::syscall))) continue;
    directory.entries[name] = nullptr;
    paths.push_back(entry.path());
  }
}

void PlannedTree::set_entry(const fs::path& path, PlannedFile* file) {
  PlannedFile* const directory = find_directory(path.parent_path());
  if (!directory->present_path.empty() && !directory->is_changed &&
      ::faccessat(AT_FDCWD, directory->present_path.c_str(), W_OK | X_OK, AT_EACCESS) != 0) {
    throw std::system_error(
        errno, std::generic_category(),
        fmt::format("no file was changed, because the rollback cannot write to the directory {}",
                    directory->present_path.string()));
  }
  const std::string name = path.filename();
  if (PlannedFile* const previous = find_entry(*directory, name))
    previous->names.erase({directory, name});
  directory->entries[name] = file;
  if (file != nullptr) file->names.emplace(directory, name);
}

}  // namespace tidemark
