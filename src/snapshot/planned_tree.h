// The file tree as it will be after a part of a rollback. It reads each name from the disk at its
// first use, and changes nothing there. The functions block, and throw std::exception.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "common/undo_record.h"
#include "snapshot/job_file.h"

namespace tidemark {

struct PlannedFile {
  // The bits of S_IFMT.
  uint32_t type = 0;
  // The first is the file's own. A copy also has that of each file that it stands for.
  std::vector<InodeIdentity> identities;
  int64_t size = 0;
  uint32_t link_count = 1;
  std::string link_target;
  // These two describe it before the rollback. The path is empty if the rollback creates it.
  std::filesystem::path present_path;
  struct statx present_status {};
  // The result of WriteEvidence::find_written_ranges(), once that is needed.
  std::optional<RangeSet> written_ranges;
  // The ranges by which the rollback has extended the file, and that no record has filled.
  RangeSet gaps;
  // A step of the plan changes it.
  bool is_changed = false;
  // PlannedTree::remove_renamed_nfs_files() has listed it.
  bool is_searched = false;
  // Of a directory. A null entry is known to be absent.
  std::map<std::string, PlannedFile*> entries;
  // Its known directories, each with its name there.
  std::set<std::pair<PlannedFile*, std::string>> names;

  bool has_identity(InodeIdentity identity) const;
};

class PlannedTree {
 public:
  explicit PlannedTree(const std::vector<RecreatedFile>& recreated_files);

  // These return null for an absent path. The second follows a link that precedes the rollback.
  PlannedFile* find_file(const std::filesystem::path& path);
  PlannedFile* find_directory(const std::filesystem::path& path);
  // Returns the path of a file with `identity` that has been looked up or created, or an empty one.
  std::filesystem::path find_known_name(InodeIdentity identity) const;
  bool is_empty(const PlannedFile& directory) const;
  // Returns the present path of a file below `directory` for whose relative path, which begins with
  // a slash, `is_expected` is false, or an empty path. It omits the files that the rollback
  // creates.
  std::filesystem::path find_unexpected_file(
      PlannedFile& directory, const std::function<bool(const std::string&)>& is_expected);
  // `identity` and those of the files of which an earlier rollback has made it a copy.
  std::vector<InodeIdentity> list_originals(InodeIdentity identity) const;

  // Removes the .nfsNUMBER names in `directory` whose handles have one of `handle_hashes`, and adds
  // their present paths to `paths`. The client that has renamed them may have lost power.
  static void remove_renamed_nfs_files(PlannedFile& directory,
                                       const std::set<uint64_t>& handle_hashes,
                                       std::vector<std::filesystem::path>& paths);
  PlannedFile& create_file(uint32_t type, InodeIdentity identity);
  // The directory of `path` exists. A null `file` removes the name. Throws if the directory is not
  // writable, and no step has changed it.
  void set_entry(const std::filesystem::path& path, PlannedFile* file);

 private:
  PlannedFile* find_entry(PlannedFile& directory, const std::string& name);
  PlannedFile* load_file(const std::filesystem::path& present_path);

  // By their copies.
  std::multimap<InodeIdentity, InodeIdentity> originals_;
  std::deque<PlannedFile> files_;
  // By the inodes of all their identities.
  std::multimap<uint64_t, PlannedFile*> files_by_inode_;
  PlannedFile* root_ = nullptr;
};

}  // namespace tidemark
