#include "restart/clocks/clocks.h"

#include <sched.h>
#include <sys/random.h>
#include <sys/time.h>

#include <algorithm>

#include "common/check.h"
#include "interpose/redirection.h"
#include "restart/clocks/coarse_clocks.h"
#include "restart/image/process_image.h"
#include "restart/image/vdso.h"
#include "restart/log/hints.h"

namespace tidemark {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
// A smaller change of a clock's origin is the error of its measurement.
constexpr int64_t kOriginToleranceNs = 100'000'000;
// The kernel's clock identifiers for processor times are ~PID << 3, and a type in the low bits.
constexpr int kClockTypeBitCount = 3;
constexpr int kClockTypeMask = (1 << kClockTypeBitCount) - 1;

struct VirtualClock {
  clockid_t id = 0;
  // The application's reading minus the kernel's.
  std::atomic<int64_t> offset_ns = 0;
  // The application's reading at the checkpoint, or a later replayed one.
  int64_t latest_ns = 0;
  // The application's reading minus the real time, at the checkpoint.
  int64_t origin_ns = 0;
};

class VirtualClocks final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void restore_state(ReplayMode mode) override;
  // Returns null for a clock that has the same readings on every host.
  VirtualClock* find_clock(clockid_t id);

 private:
  VirtualClock clocks_[6] = {{CLOCK_MONOTONIC},          {CLOCK_MONOTONIC_RAW},
                             {CLOCK_MONOTONIC_COARSE},   {CLOCK_BOOTTIME},
                             {CLOCK_PROCESS_CPUTIME_ID}, {CLOCK_THREAD_CPUTIME_ID}};
};

constinit VirtualClocks virtual_clocks;

constinit bool has_redirected_vdso = false;
// The age of the initial thread's last reading of the time, if that was replayed.
constinit int64_t replayed_reading_age_ns = 0;

VirtualClock* VirtualClocks::find_clock(clockid_t id) {
  const auto clock = std::ranges::find(clocks_, id, &VirtualClock::id);
  return clock != std::end(clocks_) ? clock : nullptr;
}

bool is_processor_clock(clockid_t id) {
  return id == CLOCK_PROCESS_CPUTIME_ID || id == CLOCK_THREAD_CPUTIME_ID;
}

int64_t to_nanoseconds(const timespec& time) {
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

// Unlike a sum of nanoseconds, it does not overflow for a deadline in the far future.
timespec add_nanoseconds(const timespec& time, int64_t offset_ns) {
  timespec sum{0, time.tv_nsec + offset_ns % kNanosecondsPerSecond + kNanosecondsPerSecond};
  const int64_t seconds =
      offset_ns / kNanosecondsPerSecond + sum.tv_nsec / kNanosecondsPerSecond - 1;
  sum.tv_nsec %= kNanosecondsPerSecond;
  if (__builtin_add_overflow(time.tv_sec, seconds, &sum.tv_sec)) return time;
  return sum.tv_sec < 0 ? timespec{} : sum;
}

int64_t read_kernel_clock(clockid_t id) {
  timespec time{};
  call_kernel(SYS_clock_gettime, id, &time);
  return to_nanoseconds(time);
}

// Raises the offset so that no later reading precedes clock.latest_ns.
void prevent_decrease(VirtualClock& clock) {
  clock.offset_ns = std::max(clock.offset_ns.load(), clock.latest_ns - read_kernel_clock(clock.id));
}

// The application's reading minus the kernel's. `id` is translated.
int64_t get_clock_offset_ns(clockid_t id) {
  constexpr int kThreadSchedulerType = 6;
  const bool is_thread_clock =
      id == CLOCK_THREAD_CPUTIME_ID || (id < 0 && (id & kClockTypeMask) == kThreadSchedulerType);
  if (is_thread_clock && log_state.is_restored) {
    const int thread_id = id < 0 ? ~(id >> kClockTypeBitCount) : get_real_thread_id();
    if (thread_id != log_state.process_id) return get_earlier_times(thread_id).total_ns;
    id = CLOCK_THREAD_CPUTIME_ID;
  }
  const VirtualClock* clock = virtual_clocks.find_clock(id);
  return clock != nullptr ? clock->offset_ns.load() : 0;
}

long read_live_clock(clockid_t id, timespec* time, bool may_use_vdso) {
  id = translate_clock_id(id);
  const long result = !may_use_vdso || has_redirected_vdso
                          ? call_kernel(SYS_clock_gettime, id, time)
                          : (::clock_gettime(id, time) == 0 ? 0 : -errno);
  if (result == 0) *time = add_nanoseconds(*time, get_clock_offset_ns(id));
  return result;
}

long read_clock(clockid_t id, timespec* time, bool may_use_vdso) {
  // `time` may be in shared memory, which a system call cannot write.
  timespec value{};
  bool is_live = false;
  const auto read_live_value = [&] {
    is_live = true;
    return read_live_clock(id, &value, may_use_vdso);
  };
  const bool is_coarse = is_recorded_thread && is_log_active() && coarse_clocks.count_reading(id);
  const long result =
      is_coarse ? coarse_clocks.read_clock(id, value, is_live, read_live_clock, may_use_vdso)
                : run_hint(SYS_clock_gettime, id, "clock_gettime", {&value, sizeof value},
                           read_live_value);
  if (result != 0) return result;
  if (VirtualClock* clock = is_live ? nullptr : virtual_clocks.find_clock(id)) {
    clock->latest_ns = to_nanoseconds(value);
    prevent_decrease(*clock);
  }
  if (is_recorded_thread && !is_processor_clock(id)) {
    timespec now = value;
    if (!is_live) read_live_clock(id, &now, may_use_vdso);
    replayed_reading_age_ns = std::max<int64_t>(to_nanoseconds(now) - to_nanoseconds(value), 0);
  }
  *time = value;
  return 0;
}

int wrap_clock_gettime(clockid_t id, timespec* time) {
  if (!is_application_code()) return ::clock_gettime(id, time);
  const long result = read_clock(id, time, true);
  if (result == 0) return 0;
  errno = static_cast<int>(-result);
  return -1;
}

// The vDSO's convention is that of a system call.
int serve_vdso_clock(clockid_t id, timespec* time) {
  return static_cast<int>(is_application_code() ? read_clock(id, time, false)
                                                : call_kernel(SYS_clock_gettime, id, time));
}

timespec get_time(clockid_t id) {
  timespec time{};
  wrap_clock_gettime(id, &time);
  return time;
}

int wrap_gettimeofday(timeval* time, struct timezone* zone) {
  const timespec now = get_time(CLOCK_REALTIME);
  if (time != nullptr) *time = {now.tv_sec, now.tv_nsec / 1000};
  if (zone != nullptr) *zone = {};
  return 0;
}

time_t wrap_time(time_t* time) {
  const time_t now = get_time(CLOCK_REALTIME_COARSE).tv_sec;
  if (time != nullptr) *time = now;
  return now;
}

clock_t wrap_clock() {
  return to_nanoseconds(get_time(CLOCK_PROCESS_CPUTIME_ID)) /
         (kNanosecondsPerSecond / CLOCKS_PER_SEC);
}

int wrap_timespec_get(timespec* time, int base) {
  if (base != TIME_UTC) return 0;
  *time = get_time(CLOCK_REALTIME);
  return base;
}

int wrap_getcpu(unsigned* processor, unsigned* node) {
  std::array<unsigned, 2> values{};
  run_hint(SYS_getcpu, 0, "getcpu", {values.data(), sizeof values},
           [&] { return call_kernel(SYS_getcpu, &values[0], &values[1], nullptr); });
  if (processor != nullptr) *processor = values[0];
  if (node != nullptr) *node = values[1];
  return 0;
}

int wrap_sched_getcpu() {
  unsigned processor = 0;
  wrap_getcpu(&processor, nullptr);
  return static_cast<int>(processor);
}

// From version 2.41 the C library's function uses the vDSO. The filter traps syscall().
ssize_t wrap_getrandom(void* buffer, size_t size, unsigned flags) {
  return ::syscall(SYS_getrandom, buffer, size, flags);
}

long serve_vdso_random(void* buffer, size_t size, unsigned flags) {
  const ssize_t result = wrap_getrandom(buffer, size, flags);
  return result < 0 ? -errno : result;
}

// The original executes RDSEED or RDRAND, which nothing can trap.
unsigned wrap_random_device(void* /*device*/) {
  unsigned value = 0;
  while (wrap_getrandom(&value, sizeof value, 0) < 0) TIDEMARK_CHECK(errno == EINTR);
  return value;
}

}  // namespace

void redirect_clock_functions() {
  redirect_functions({{"clock_gettime", wrap_clock_gettime},
                      {"gettimeofday", wrap_gettimeofday},
                      {"time", wrap_time},
                      {"clock", wrap_clock},
                      {"timespec_get", wrap_timespec_get},
                      {"getrandom", wrap_getrandom},
                      {"sched_getcpu", wrap_sched_getcpu},
                      {"getcpu", wrap_getcpu},
                      // std::random_device::_M_getval() of libstdc++.
                      {"_ZNSt13random_device9_M_getvalEv", wrap_random_device}});
}

void redirect_vdso() {
  has_redirected_vdso =
      redirect_vdso_function(SYS_clock_gettime, reinterpret_cast<void*>(serve_vdso_clock)) &&
      redirect_vdso_function(SYS_gettimeofday, reinterpret_cast<void*>(wrap_gettimeofday)) &&
      redirect_vdso_function(SYS_time, reinterpret_cast<void*>(wrap_time)) &&
      redirect_vdso_function(SYS_getrandom, reinterpret_cast<void*>(serve_vdso_random));
}

bool is_vdso_redirected() { return has_redirected_vdso; }

long read_application_clock(clockid_t clock, timespec* time) {
  return read_clock(clock, time, false);
}

timespec to_kernel_time(clockid_t id, const timespec& time) {
  const VirtualClock* clock = virtual_clocks.find_clock(id);
  return clock != nullptr ? add_nanoseconds(time, -clock->offset_ns) : time;
}

timespec to_kernel_deadline(clockid_t id, const timespec& deadline) {
  return add_nanoseconds(to_kernel_time(id, deadline),
                         is_recorded_thread ? replayed_reading_age_ns : 0);
}

int64_t read_monotonic_time_ns() {
  return read_kernel_clock(CLOCK_MONOTONIC) + virtual_clocks.find_clock(CLOCK_MONOTONIC)->offset_ns;
}

std::optional<std::string> VirtualClocks::save_state() {
  for (VirtualClock& clock : clocks_) {
    clock.latest_ns = read_kernel_clock(clock.id) + clock.offset_ns;
    clock.origin_ns = clock.latest_ns - read_kernel_clock(CLOCK_REALTIME);
  }
  return std::nullopt;
}

void VirtualClocks::restore_state(ReplayMode /*mode*/) {
  for (VirtualClock& clock : clocks_) {
    const int64_t offset_ns =
        clock.origin_ns + read_kernel_clock(CLOCK_REALTIME) - read_kernel_clock(clock.id);
    if (!is_processor_clock(clock.id) && get_present_job().is_resuming) {
      // The time between two jobs does not count, so a deadline on this clock does not expire.
      clock.offset_ns = clock.latest_ns - read_kernel_clock(clock.id);
    } else if (!is_processor_clock(clock.id) &&
               std::abs(offset_ns - clock.offset_ns) > kOriginToleranceNs) {
      clock.offset_ns = offset_ns;
    }
    prevent_decrease(clock);
  }
}

int translate_clock_id(int clock) {
  constexpr int kDescriptorType = 3;
  if (clock >= 0 || (clock & kClockTypeMask) == kDescriptorType) return clock;
  const int identifier = translate_thread_id(~(clock >> kClockTypeBitCount));
  return ~identifier << kClockTypeBitCount | (clock & kClockTypeMask);
}

ProcessResource& get_clock_resource() { return virtual_clocks; }

}  // namespace tidemark
