#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include "common/posix.h"

namespace tidemark {

// Throws std::system_error unless this process can open the descriptors of one worker or
// checkpoint, and a reserve besides. Without that reserve, a node could neither find its workers'
// processes in /proc nor connect to the membership store, and so could not end its job.
inline void check_descriptor_reserve() {
  constexpr int kMinFreeCount = 32;
  rlimit limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  int free_count = 0;
  // The kernel allocates the lowest number, so the search usually ends within the highest ones.
  for (int descriptor = static_cast<int>(limit.rlim_cur) - 1; descriptor >= 0; --descriptor) {
    if (::fcntl(descriptor, F_GETFD) < 0 && ++free_count == kMinFreeCount) return;
  }
  throw std::system_error(EMFILE, std::generic_category(),
                          fmt::format("the node has only {} free descriptors, and ulimit -Hn is {}",
                                      free_count, limit.rlim_cur));
}

}  // namespace tidemark
