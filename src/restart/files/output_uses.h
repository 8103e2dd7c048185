#pragma once

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "common/local_output_report.h"

namespace tidemark {

// Collects each OutputUse of a process once. A copy has only one rank's changes, so the job is
// unverified if another rank has written the same file. All keys are those of the rank's first
// host, because a write on a later one is unverified or checked as that of a common path.
class OutputUses {
 public:
  void add_written_path(const std::string& path);
  void add_carried_path(const std::string& path);
  std::vector<OutputUse> take_new_uses() { return std::exchange(new_uses_, {}); }

 private:
  std::set<PathKey> access_keys_;
  std::set<PathKey> write_keys_;
  std::vector<OutputUse> new_uses_;
};

}  // namespace tidemark
