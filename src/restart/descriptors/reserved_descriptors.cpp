#include "restart/descriptors/reserved_descriptors.h"

#include <fcntl.h>

#include "restart/descriptors/saved_descriptors.h"
#include "restart/log/log_state.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// Another thread may not have reached its close() yet.
constexpr int kReservationAttemptCount = 1000;
constexpr timespec kReservationInterval{0, 5'000'000};

constinit std::array<bool, kFirstLibraryDescriptor> is_reserved{};

long open_reservation() { return call_kernel(SYS_open, "/dev/null", O_PATH | O_CLOEXEC); }

// Returns false if the number is in use.
bool reserve_descriptor(int descriptor) {
  const long opened = open_reservation();
  long result = opened;
  if (opened != descriptor) {
    result = call_kernel(SYS_fcntl, opened, F_DUPFD_CLOEXEC, descriptor);
    call_kernel(SYS_close, opened);
    if (result != descriptor) call_kernel(SYS_close, result);
  }
  return is_reserved[descriptor] = result == descriptor;
}

}  // namespace

void reserve_logged_descriptors() {
  for (int descriptor = 0; descriptor < kFirstLibraryDescriptor; ++descriptor) {
    if (log_state.reader.is_opened_before_use(descriptor, /*skips_next_record=*/false))
      reserve_descriptor(descriptor);
  }
}

void take_reserved_descriptor(int descriptor) {
  for (int count = 1; !is_reserved[descriptor] && !reserve_descriptor(descriptor); ++count) {
    if (count == kReservationAttemptCount) {
      report_divergence(
          FixedMessage("another thread has descriptor {}, which the log opens", descriptor));
    }
    call_kernel(SYS_nanosleep, &kReservationInterval, nullptr);
  }
  clear_descriptor_reservation(descriptor);
}

void clear_descriptor_reservation(int descriptor) { is_reserved[descriptor] = false; }

void close_replayed_descriptor(int descriptor) {
  // The record is that of a close() which has failed with EBADF.
  if (is_reserved[descriptor]) return;
  if (log_state.reader.is_opened_before_use(descriptor, /*skips_next_record=*/true)) {
    move_descriptor(open_reservation(), descriptor, O_CLOEXEC);
    is_reserved[descriptor] = true;
  } else {
    call_kernel(SYS_close, descriptor);
  }
}

}  // namespace tidemark
