#include "restart/descriptors/recreated_files.h"

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "restart/descriptors/interface.h"
#include "restart/paths/mount_table.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

// Never destroyed: exit handlers make system calls too.
constinit const std::string* undo_directory = nullptr;
constinit std::span<const std::string> restored_paths;

}  // namespace

void set_undo_directory(const std::string& directory) {
  delete std::exchange(undo_directory, new std::string(directory));
}

void set_restored_paths(const std::vector<std::string>& paths) { restored_paths = paths; }

bool is_restored_path(const std::string& path) {
  return std::ranges::any_of(restored_paths, [&](const std::string& restored_path) {
    return is_within_directory(path, restored_path);
  });
}

bool is_recreated_file(InodeIdentity expected, InodeIdentity present) {
  if (undo_directory == nullptr) return false;
  std::multimap<InodeIdentity, InodeIdentity> originals;
  for_each_entry(undo_directory->c_str(), [&](const char* name) {
    if (const auto file = parse_recreated_file(name)) originals.emplace(file->copy, file->original);
  });
  for (std::vector identities{present}; !identities.empty();) {
    const auto entry = originals.extract(identities.back());
    if (entry.empty()) {
      identities.pop_back();
    } else if (entry.mapped() == expected) {
      return true;
    } else {
      identities.push_back(entry.mapped());
    }
  }
  return false;
}

}  // namespace tidemark
