#include "restart/files/exclusive_mappings.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <set>

#include "restart/files/host_paths.h"
#include "restart/image/image_format.h"
#include "restart/log/log_state.h"
#include "restart/system/proc_files.h"

namespace tidemark {
namespace {

constexpr std::string_view kSemaphorePrefix = "/dev/shm/sem.";
constexpr std::string_view kAnonymousName = "/dev/zero (deleted)";

// Only a fork can give another process a mapping that has no name. Never destroyed.
constinit std::set<uint64_t>* exclusive_inodes = nullptr;
constinit std::atomic<bool> are_inodes_outdated = false;

// The mapping always shows a deleted name, because sem_open() links a temporary file.
bool may_have_name(uint64_t inode) {
  bool is_found = false;
  const bool is_readable = for_each_entry("/dev/shm", [&](const char* name) {
    struct stat status {};
    call_kernel(SYS_lstat, FixedMessage("/dev/shm/{}", name).get_text(), &status);
    is_found |= status.st_ino == inode;
  });
  return is_found || !is_readable;
}

// In all processes whose mappings this one may read. Those that have opened a semaphore show its
// final name.
size_t count_mappings(uint64_t inode, std::string_view name_prefix) {
  size_t count = 0;
  for_each_numeric_entry("/proc", [&](int process_id) {
    if (process_id == 0 || get_subprocess_tracer().is_tracer(process_id)) return;
    for_each_line(FixedMessage("/proc/{}/maps", process_id).get_text(), [&](std::string_view line) {
      for (int index = 0; index < 4; ++index) take_word(line);
      count += parse_integer(take_word(line)) == inode && line.find(name_prefix) != line.npos;
    });
  });
  return count;
}

}  // namespace

bool is_exclusive_mapping(AddressRange range, uint64_t inode, std::string_view name) {
  const bool is_semaphore = name.starts_with(kSemaphorePrefix);
  // A restored semaphore is anonymous. Saving a larger mapping would populate it.
  if (range.size() != kImagePageSize || (!is_semaphore && name != kAnonymousName)) return false;
  if (exclusive_inodes == nullptr) exclusive_inodes = new std::set<uint64_t>;
  if (are_inodes_outdated.exchange(false)) exclusive_inodes->clear();
  const uint64_t key = inode << 1 | uint64_t{is_semaphore};
  if (exclusive_inodes->contains(key)) return true;
  if ((is_semaphore && may_have_name(inode)) ||
      count_mappings(inode, is_semaphore ? kSemaphorePrefix : kAnonymousName) != 1) {
    return false;
  }
  exclusive_inodes->insert(key);
  return true;
}

void clear_exclusive_mappings() { are_inodes_outdated = true; }

long restore_exclusive_mapping(AddressRange range) {
  clear_exclusive_mappings();
  const long address = call_kernel(SYS_mmap, 0, range.size(), PROT_READ | PROT_WRITE,
                                   MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (address < 0) return address;
  std::memcpy(reinterpret_cast<void*>(address), reinterpret_cast<const void*>(range.begin),
              range.size());
  return call_kernel(SYS_mremap, address, range.size(), range.size(), MREMAP_MAYMOVE | MREMAP_FIXED,
                     range.begin);
}

}  // namespace tidemark
