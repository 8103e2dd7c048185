#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/posix.h"

namespace tidemark {

// Fills the FileDigestTable of one node. A thread reads the files from the smallest to the
// largest, soon with the lowest priority, and ends with this object.
class CommonFileHasher {
 public:
  // Lists the directories, and waits briefly for the thread. `table` maps the PathUseTable.
  CommonFileHasher(const std::vector<std::string>& directories, Mapping table);

 private:
  // The thread has a weak reference to it.
  const std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace tidemark
