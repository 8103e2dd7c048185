#include "restart/openmp/pool_parking.h"

#include <linux/futex.h>

#include <climits>

#include "restart/image/process_image.h"
#include "restart/log/log_state.h"
#include "restart/openmp/interface.h"
#include "restart/system/raw_system_call.h"

namespace tidemark {
namespace {

// Distinguishes parking from the other uses of kSuspendSignal.
constexpr int kSignalValue = 0x74646d70;
// The runtime may need its threads without a wrapper's knowledge, as at the program's exit.
constexpr timespec kMaxParkingTime{0, 200'000'000};

// A futex.
constinit std::atomic<int> are_threads_parked = 0;

}  // namespace

void park_thread(int thread_id) {
  are_threads_parked = 1;
  siginfo_t info{};
  info.si_signo = kSuspendSignal;
  info.si_code = SI_QUEUE;
  info.si_value.sival_int = kSignalValue;
  call_kernel(SYS_rt_tgsigqueueinfo, log_state.process_id, thread_id, kSuspendSignal, &info);
}

void release_parked_threads() {
  if (are_threads_parked == 0) return;
  are_threads_parked = 0;
  call_kernel(SYS_futex, &are_threads_parked, FUTEX_WAKE_PRIVATE, INT_MAX);
}

bool handle_parking_signal(const siginfo_t& info) {
  if (info.si_code != SI_QUEUE || info.si_value.sival_int != kSignalValue) return false;
  call_kernel(SYS_futex, &are_threads_parked, FUTEX_WAIT_PRIVATE, 1, &kMaxParkingTime);
  return true;
}

}  // namespace tidemark
