#include "worker/memory/hole_trap.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <cstdint>

namespace tidemark {
namespace {

// UFFD_USER_MODE_ONLY needs no privilege. Kernels before 5.11 reject it, and their headers lack it.
constexpr int kUserModeOnlyFlag = 1;

}  // namespace

HoleTrap::HoleTrap() {
  for (const int flag : {kUserModeOnlyFlag, 0}) {
    FileDescriptor descriptor(static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | flag)));
    uffdio_api request{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS};
    if (descriptor.get() < 0 || ::ioctl(descriptor.get(), UFFDIO_API, &request) != 0) continue;
    descriptor_ = std::move(descriptor);
    return;
  }
}

bool HoleTrap::register_memory(std::span<std::byte> memory) const {
  uffdio_register request{.range = {reinterpret_cast<uintptr_t>(memory.data()), memory.size()},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
  return ::ioctl(descriptor_.get(), UFFDIO_REGISTER, &request) == 0;
}

}  // namespace tidemark
