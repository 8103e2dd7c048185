#include "restart/paths/revalidation.h"

#include <fcntl.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "restart/log/log_state.h"
#include "restart/paths/path_walk.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

constexpr int kSlotBitCount = 14;
constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;

constinit std::atomic<bool> is_active = false;
// The keys of the revalidated inodes. One that another key replaces is only revalidated again.
constinit std::array<std::atomic<uint64_t>, size_t{1} << kSlotBitCount> slots{};

struct stat read_link_status(const char* path) {
  struct stat status {};
  call_kernel(SYS_newfstatat, AT_FDCWD, path, &status, AT_SYMLINK_NOFOLLOW);
  return status;
}

}  // namespace

void start_revalidation() {
  // An image omits the pages that are zero, so it has only the keys of its own process.
  for (std::atomic<uint64_t>& slot : slots) {
    if (slot != 0) slot = 0;
  }
  is_active = true;
}

bool is_revalidation_active() { return is_active; }

struct stat read_revalidated_status(const char* path) {
  const struct stat status = read_link_status(path);
  if (!is_revalidation_active() || status.st_mode == 0) return status;
  const uint64_t key = (status.st_dev * kMultiplier + status.st_ino) * kMultiplier;
  std::atomic<uint64_t>& slot = slots[key >> (64 - kSlotBitCount)];
  if (slot == key) return status;
  struct statx ignored {};
  call_kernel(SYS_statx, AT_FDCWD, path, AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC,
              STATX_BASIC_STATS, &ignored);
  slot = key;
  return read_link_status(path);
}

void revalidate_path(int directory, std::string_view path, bool follows_link) {
  // The tracer walks the paths of a child, and would take these calls for the child's own.
  if (!is_revalidation_active() || get_real_process_id() != log_state.process_id) return;
  PathWalk walk(get_real_thread_id(), directory, path, follows_link);
  while (walk.find_next_entry() != nullptr) continue;
}

}  // namespace tidemark
