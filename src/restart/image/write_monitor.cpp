#include "restart/image/write_monitor.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/auxv.h>
#include <sys/ioctl.h>

#include <utility>

#include "common/pages.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// The headers of older kernels lack these.
constexpr int kUserModeOnlyFlag = 1;
constexpr uint64_t kAsynchronousProtectionFeature = 1 << 15;
constexpr uint64_t kProtectionMode = 1 << 1;
struct ProtectionRequest {
  uffdio_range range;
  uint64_t is_protected;
};
constexpr unsigned long kProtectCommand = _IOWR(UFFDIO, 6, ProtectionRequest);

// A registered mapping does not merge with new ones, so this bounds the count of a growing heap's.
constexpr size_t kMinMappingSize = size_t{1} << 20;
// Hashing a shorter run in a few images costs less than the system call.
constexpr size_t kMinRunSize = 8 * kPageSize;

// Whether `mapping` lies between the executable's header and the program break.
bool is_static_or_heap_memory(AddressRange mapping) {
  return ::getauxval(AT_PHDR) < mapping.begin &&
         std::cmp_less(mapping.begin, call_kernel(SYS_brk, 0));
}

}  // namespace

WriteMonitor::WriteMonitor() {
  const long descriptor = call_kernel(SYS_userfaultfd, O_CLOEXEC | kUserModeOnlyFlag);
  if (descriptor < 0) return;
  descriptor_ = FileDescriptor(static_cast<int>(descriptor));
  uffdio_api request{.api = UFFD_API, .features = kAsynchronousProtectionFeature};
  if (call_kernel(SYS_ioctl, descriptor_.get(), UFFDIO_API, &request) != 0) descriptor_ = {};
}

long WriteMonitor::set_protection(AddressRange range, bool is_protected) const {
  ProtectionRequest request{{range.begin, range.size()}, is_protected ? 1U : 0U};
  return call_kernel(SYS_ioctl, descriptor_.get(), kProtectCommand, &request);
}

bool WriteMonitor::begin_mapping(AddressRange mapping) {
  if (!is_available() || mapping.size() < kMinMappingSize) return false;
  if (!is_static_or_heap_memory(mapping)) return false;
  mapping_ = mapping;
  // This fails for an unregistered mapping. mremap() ends the registration, but before Linux 6.13
  // it keeps the bits, which writes then do not clear.
  return is_registered_ = set_protection({mapping.begin, mapping.begin + kPageSize}, false) == 0;
}

bool WriteMonitor::register_mapping() {
  uffdio_register request{.range = {mapping_.begin, mapping_.size()}, .mode = kProtectionMode};
  if (call_kernel(SYS_ioctl, descriptor_.get(), UFFDIO_REGISTER, &request) != 0) return false;
  if (set_protection(mapping_, false) == 0) return true;
  // The mapping may have outdated bits. Closing the descriptor ends all registrations.
  call_kernel(SYS_close, descriptor_.release());
  return false;
}

void WriteMonitor::protect_run() {
  const AddressRange run = std::exchange(run_, {});
  if (run.size() < kMinRunSize) return;
  is_registered_ = is_registered_ || register_mapping();
  // After a failure, later images hash the pages.
  if (!is_registered_ || set_protection(run, true) != 0) mapping_ = {};
}

void WriteMonitor::add_page(AddressRange page) {
  if (page.begin != run_.end) protect_run();
  if (!mapping_.contains(page.begin)) return;
  run_ = {run_.size() == 0 ? page.begin : run_.begin, page.end};
}

void WriteMonitor::end_mapping() {
  protect_run();
  mapping_ = {};
}

}  // namespace tidemark
