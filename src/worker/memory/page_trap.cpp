#include "worker/memory/page_trap.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <cstdint>

#include "common/pages.h"

namespace tidemark {
namespace {

// UFFD_USER_MODE_ONLY, UFFD_FEATURE_MINOR_SHMEM, UFFDIO_REGISTER_MODE_MINOR, uffdio_continue and
// UFFDIO_CONTINUE, which older headers lack.
constexpr int kUserModeOnlyFlag = 1;
constexpr uint64_t kMinorFaultFeature = 1 << 10;
constexpr uint64_t kMinorFaultMode = 1 << 2;
struct ContinueRequest {
  uffdio_range range{};
  uint64_t mode = 0;
  int64_t mapped_size = 0;
};
constexpr unsigned long kContinueCommand = _IOWR(UFFDIO, 7, ContinueRequest);

uffdio_range to_range(std::span<std::byte> memory) {
  return {reinterpret_cast<uintptr_t>(memory.data()), memory.size()};
}

}  // namespace

PageTrap::PageTrap()
    : descriptor_(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | kUserModeOnlyFlag))) {
  uffdio_api request{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS | kMinorFaultFeature};
  if (::ioctl(descriptor_.get(), UFFDIO_API, &request) != 0) descriptor_ = {};
}

bool PageTrap::register_memory(std::span<std::byte> memory) const {
  uffdio_register request{.range = to_range(memory),
                          .mode = UFFDIO_REGISTER_MODE_MISSING | kMinorFaultMode};
  return ::ioctl(descriptor_.get(), UFFDIO_REGISTER, &request) == 0;
}

size_t PageTrap::map_memory(std::span<std::byte> memory) const {
  size_t max_size = memory.size();
  for (size_t offset = 0; offset < memory.size();) {
    const size_t size = std::min(max_size, memory.size() - offset);
    ContinueRequest request{.range = to_range(memory.subspan(offset, size))};
    const int result = ::ioctl(descriptor_.get(), kContinueCommand, &request);
    if (request.mapped_size > 0) {
      offset += request.mapped_size;
    } else if (errno == EEXIST) {
      offset += kPageSize;
    } else if (errno == EFAULT) {
      return offset;
    } else if (errno == ENOENT && size > kPageSize) {
      // One request cannot cross the boundary between two mappings.
      max_size = kPageSize;
    } else if (errno != EAGAIN) {
      check_system_call(result, "UFFDIO_CONTINUE");
    }
  }
  return memory.size();
}

}  // namespace tidemark
