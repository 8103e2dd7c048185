#include "restart/clocks/processor_usage.h"

#include <sys/resource.h>
#include <sys/times.h>

#include <algorithm>

#include "restart/clocks/clocks.h"
#include "restart/image/process_image.h"
#include "restart/log/hints.h"

namespace tidemark {
namespace {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
// USER_HZ of x86-64.
constexpr int64_t kTicksPerSecond = 100;
constexpr int64_t kMicrosecondsPerTick = kMicrosecondsPerSecond / kTicksPerSecond;

// The user time and the system time, in microseconds.
using Times = std::array<int64_t, 2>;

struct UsageCounter {
  int subject = RUSAGE_SELF;
  // The application's reading minus the kernel's.
  std::array<std::atomic<int64_t>, 2> offsets{};
  // The application's reading at the checkpoint.
  Times saved_times{};
};

class ProcessorUsage final : public ProcessResource {
 public:
  std::optional<std::string> save_state() override;
  void restore_state(ReplayMode mode) override;
  // Returns null if the calling thread's `subject` of getrusage() has no counter.
  UsageCounter* find_counter(int subject);

 private:
  // RUSAGE_THREAD is that of the initial thread.
  UsageCounter counters_[3] = {{RUSAGE_SELF}, {RUSAGE_CHILDREN}, {RUSAGE_THREAD}};
};

constinit ProcessorUsage processor_usage;

Times get_times(const rusage& usage) {
  return {usage.ru_utime.tv_sec * kMicrosecondsPerSecond + usage.ru_utime.tv_usec,
          usage.ru_stime.tv_sec * kMicrosecondsPerSecond + usage.ru_stime.tv_usec};
}

void set_times(rusage& usage, const Times& times) {
  usage.ru_utime = {times[0] / kMicrosecondsPerSecond, times[0] % kMicrosecondsPerSecond};
  usage.ru_stime = {times[1] / kMicrosecondsPerSecond, times[1] % kMicrosecondsPerSecond};
}

Times read_times(const UsageCounter& counter) {
  rusage usage{};
  call_kernel(SYS_getrusage, counter.subject, &usage);
  const Times times = get_times(usage);
  return {times[0] + counter.offsets[0], times[1] + counter.offsets[1]};
}

// Raises the offsets so that no later reading is below `latest_times`.
void prevent_decrease(UsageCounter& counter, const Times& latest_times) {
  const Times times = read_times(counter);
  for (size_t index = 0; index < times.size(); ++index) {
    counter.offsets[index] += std::max<int64_t>(latest_times[index] - times[index], 0);
  }
}

UsageCounter* ProcessorUsage::find_counter(int subject) {
  if (subject == RUSAGE_THREAD && get_real_thread_id() != log_state.process_id) return nullptr;
  const auto counter = std::ranges::find(counters_, subject, &UsageCounter::subject);
  return counter != std::end(counters_) ? counter : nullptr;
}

// These follow a successful call, which has either executed or returned a logged result.
void adjust_usage(UsageCounter& counter, rusage& usage, bool is_live) {
  if (!is_live) return prevent_decrease(counter, get_times(usage));
  set_times(usage, read_times(counter));
}

void adjust_ticks(UsageCounter& counter, clock_t& user_ticks, clock_t& system_ticks, bool is_live) {
  if (!is_live) {
    return prevent_decrease(
        counter, {user_ticks * kMicrosecondsPerTick, system_ticks * kMicrosecondsPerTick});
  }
  const auto [user_time, system_time] = read_times(counter);
  user_ticks = user_time / kMicrosecondsPerTick;
  system_ticks = system_time / kMicrosecondsPerTick;
}

void adjust_result(const Call& call, bool is_live) {
  void* const buffer = call.get_segments().front().iov_base;
  if (buffer == nullptr) return;
  if (call.number == SYS_times) {
    tms& ticks = *static_cast<tms*>(buffer);
    adjust_ticks(*processor_usage.find_counter(RUSAGE_SELF), ticks.tms_utime, ticks.tms_stime,
                 is_live);
    adjust_ticks(*processor_usage.find_counter(RUSAGE_CHILDREN), ticks.tms_cutime, ticks.tms_cstime,
                 is_live);
  } else if (UsageCounter* counter =
                 processor_usage.find_counter(static_cast<int>(call.arguments[0]))) {
    adjust_usage(*counter, *static_cast<rusage*>(buffer), is_live);
  } else if (static_cast<int>(call.arguments[0]) == RUSAGE_THREAD) {
    rusage& usage = *static_cast<rusage*>(buffer);
    const Times times = get_times(usage);
    const ProcessorTimes earlier = get_earlier_times(get_real_thread_id());
    set_times(usage, {times[0] + earlier.user_us, times[1] + earlier.system_us});
  }
}

}  // namespace

long run_usage_call(const Call& call) {
  if (get_real_process_id() != log_state.process_id) return call.execute_call();
  bool is_live = false;
  const long result =
      run_hint(call.number, call.compute_checksum(), call.name, call.get_segments().front(), [&] {
        is_live = true;
        const long live_result = call.execute_call();
        if (live_result < 0) return live_result;
        adjust_result(call, is_live);
        // The kernel's ticks since an arbitrary time depend on the host.
        return call.number == SYS_times ? read_monotonic_time_ns() / (1000 * kMicrosecondsPerTick)
                                        : live_result;
      });
  if (!is_live && result >= 0) adjust_result(call, is_live);
  return result;
}

std::optional<std::string> ProcessorUsage::save_state() {
  for (UsageCounter& counter : counters_) counter.saved_times = read_times(counter);
  return std::nullopt;
}

void ProcessorUsage::restore_state(ReplayMode /*mode*/) {
  for (UsageCounter& counter : counters_) prevent_decrease(counter, counter.saved_times);
}

ProcessResource& get_processor_usage_resource() { return processor_usage; }

}  // namespace tidemark
