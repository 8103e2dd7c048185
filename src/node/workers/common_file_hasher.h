#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/posix.h"

namespace tidemark {

// Fills the FileDigestTable of one node. One thread reads the files from the smallest to the
// largest, beyond the first 16 GiB with the lowest priority. Another reads those that ranks
// request. Both end with this object.
class CommonFileHasher {
 public:
  // Lists the directories, and waits up to `timeout` for those first files, whose hashes the ranks'
  // first checkpoints then have. `table` maps the PathUseTable. The nodes have their own files in
  // `job_directories`, so get_directory_hashes() omits those subdirectories.
  CommonFileHasher(const std::vector<std::string>& directories,
                   const std::vector<std::filesystem::path>& job_directories, Mapping table,
                   std::chrono::milliseconds timeout);

  // One hash for each directory, by its path without symbolic links, as of the constructor's end.
  // Equal hashes on two nodes mean equal copies.
  const std::map<std::string, uint64_t>& get_directory_hashes() const { return directory_hashes_; }

 private:
  std::map<std::string, uint64_t> directory_hashes_;
  // The threads have a weak reference to it.
  const std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace tidemark
